//! Requests for auditors and operators: reading and exporting a pinned snapshot, and retiring outcomes.

use tallyport_model::{
    GroupId,
    backup::{Export, Lease},
    control::{ControlRequest, ControlResponse, Pin, Retention},
    key_scan::{Cursor, Scope},
    request::{Answer, Request},
};

use super::Workload;
use crate::history::Call;

/// The IDs of the backups that clients begin and may abandon are below this.
const EXPORTS: u64 = 3;

impl Workload {
    pub(super) fn operate(&mut self) -> Request {
        if self.retires && self.rng.chance(0.3) {
            let seconds = self.rng.pick(&[0, 1, 1, 1, 3]);
            return self.retain(seconds);
        }
        match self.rng.below(8) {
            0 | 1 => self.first_page(),
            2 if self.features.backup => {
                // A backup that is abandoned at once, so that recording starts and stops.
                let lease =
                    Lease { backup: 1, seconds: self.rng.pick(&[0, 1]), ..Lease::default() };
                Request::Control { shard: None, control: ControlRequest::Lease(lease) }
            }
            _ => Request::Pin,
        }
    }

    fn first_page(&mut self) -> Request {
        let shard = Some(GroupId(self.rng.below(self.shards.into()) as u16));
        let (bookmark, excluded) = Default::default();
        let export = Export { backup: self.rng.below(EXPORTS as usize) as u64, bookmark, excluded };
        Request::Control { shard, control: ControlRequest::Export(export) }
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
                Request::Control { shard, control: ControlRequest::Export(export) },
                Answer::Control(responses),
            ) if export.backup < EXPORTS => {
                let bookmark = match &responses[..] {
                    [ControlResponse::Page(page)] => page.next.clone()?,
                    [ControlResponse::Done] => export.bookmark.clone(),
                    _ => return None,
                };
                let control = ControlRequest::Export(Export { bookmark, ..export.clone() });
                return Some(Request::Control { shard: *shard, control });
            }
            (_, Answer::SnapshotLost) => return None,
            (Request::ReadPinned(pin, _) | Request::KeyScanPinned(pin, _), _) => *pin,
            _ => return None,
        };
        Some(match (self.rng.below(6), self.read()) {
            (0, _) => Request::KeyScanPinned(pin, Scope::Count),
            (1, _) => self.pinned_listing(pin, Cursor(0)),
            (2 | 3, Request::Read(steps)) => Request::ReadPinned(pin, steps),
            _ => self.first_page(),
        })
    }

    fn pinned_listing(&mut self, pin: Pin, from: Cursor) -> Request {
        Request::KeyScanPinned(pin, Scope::Names { from, count: self.rng.pick(&[3, 1000]) })
    }
}
