//! Requests for auditors and operators: reading and exporting a pinned snapshot, and retiring outcomes.

use tallyport_model::{
    Blob, GroupId,
    control::{ControlRequest, ControlResponse, Pin, Retention},
    key_scan::{Cursor, Scope},
    request::{Answer, Request},
};

use super::Workload;
use crate::history::Call;

impl Workload {
    pub(super) fn operate(&mut self) -> Request {
        if self.retires && self.rng.chance(0.3) {
            let seconds = self.rng.pick(&[0, 1, 1, 1, 3]);
            return self.retain(seconds);
        }
        Request::Pin
    }

    pub fn retain(&self, seconds: u32) -> Request {
        let control = ControlRequest::Retain(Some(Retention { seconds, wall: self.wall }));
        Request::Control { shard: None, control }
    }

    /// Most IDs end in a UUIDv7. With retention some of those are about to be too old, and a few
    /// come from a client whose clock is far off.
    pub(super) fn dated(&mut self, id: String) -> String {
        const LATEST: i64 = (1 << 48) - 1;
        if self.rng.chance(0.2) {
            return id;
        }
        let made = if self.rng.chance(0.05) {
            self.rng.pick(&[0, self.wall + 3_600_000, LATEST])
        } else {
            let oldest = self.rng.pick(&[0, 1200]);
            self.wall - self.rng.between(0, oldest)
        };
        format!("{id}@{:08x}-{:04x}-7000-8000-000000000000", made >> 16, made & 0xffff)
    }

    /// What the holder of a pin does next, if the call was such a one's.
    pub(super) fn use_pin(&mut self, call: &Call) -> Option<Request> {
        let pin = match (&call.request, call.answer()?) {
            (_, Answer::Pinned(pin)) => *pin,
            (Request::KeyScanPinned(pin, _), Answer::KeyScan(key_scan))
                if let Some(from) = key_scan.next =>
            {
                return Some(self.pinned_listing(*pin, from));
            }
            (
                Request::Control { shard, control: ControlRequest::Export(pin, _) },
                Answer::Control(responses),
            ) => {
                let [ControlResponse::Page(page)] = &responses[..] else { return None };
                match page.next.clone() {
                    Some(next) => {
                        return Some(Request::Control {
                            shard: *shard,
                            control: ControlRequest::Export(*pin, next),
                        });
                    }
                    None => *pin,
                }
            }
            (_, Answer::SnapshotLost) => return None,
            (Request::ReadPinned(pin, _) | Request::KeyScanPinned(pin, _), _) => *pin,
            _ => return None,
        };
        Some(match (self.rng.below(6), self.read()) {
            (0, _) => Request::KeyScanPinned(pin, Scope::Count),
            (1, _) => self.pinned_listing(pin, Cursor(0)),
            (2 | 3, Request::Read(steps)) => Request::ReadPinned(pin, steps),
            _ => {
                let shard = Some(GroupId(self.rng.below(self.shards.into()) as u16));
                Request::Control { shard, control: ControlRequest::Export(pin, Blob::default()) }
            }
        })
    }

    fn pinned_listing(&mut self, pin: Pin, from: Cursor) -> Request {
        Request::KeyScanPinned(pin, Scope::Names { from, count: self.rng.pick(&[3, 1000]) })
    }
}
