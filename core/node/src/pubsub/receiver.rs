//! Serves each round at most once and in order, and notices one that it has missed.

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    HashMap, Instant, Timestamp, coverage,
    pubsub::{Message, PubSubOp, RoundId},
    step::Output,
};

/// A sender that has been quiet for this long has no round left in the network, and may be forgotten.
const SENDER_LIFETIME: Duration = Duration::from_secs(3600);
/// A missed round's age is measured by its sender's clock and counted back on ours. Each may be a tenth off,
/// so the age is cut by this fraction, or the gap could seem to precede a subscription that it followed.
const DRIFT_DIVISOR: u64 = 5;
/// Timestamps that gain this much on our clock at once may show that the clock has stood still.
const LEAP: Duration = Duration::from_millis(200);

/// The subscribers of a whole node, which all of its workers share.
pub trait Subscribers: Send + Sync {
    /// An output for each op, or nothing if there is no room for more messages just now.
    fn serve(&self, ops: &[PubSubOp]) -> Option<Vec<Output>>;

    /// Ends the connections that were subscribers at this time, since they may have missed a message.
    fn note_gap(&self, at: Instant);
}

#[derive(Default)]
struct Served {
    number: u64,
    outputs: Vec<Output>,
    at: Instant,
}

#[derive(Default)]
pub(crate) struct Receiver {
    pub subscribers: Option<Arc<dyn Subscribers>>,
    /// The latest round of each sender.
    served: HashMap<u64, Served>,
    /// The worker's two clocks when it last read them.
    clocks: (Timestamp, Instant),
    /// When they last showed that the machine may have been suspended. No age can be counted back past that.
    woke_at: Instant,
}

impl Receiver {
    #[inline]
    pub fn note_clocks(&mut self, reading: Timestamp, now: Instant) {
        let (before, then) = std::mem::replace(&mut self.clocks, (reading, now));
        if reading > before + (now - then) + LEAP {
            self.woke_at = now;
        }
    }

    pub fn serve(
        &mut self,
        id: RoundId,
        ops: &[PubSubOp],
        unconfirmed: Option<(u64, u32)>,
        now: Instant,
    ) -> Option<Message> {
        let Some(subscribers) = &self.subscribers else {
            return Some(Message::Served(id, Vec::new()));
        };
        if !self.served.contains_key(&id.sender) {
            self.served.retain(|_, served| now - served.at < SENDER_LIFETIME);
        }
        let latest = self.served.entry(id.sender).or_default();
        if id.number > latest.number {
            if let Some((_, millis)) = unconfirmed.filter(|&(number, _)| number > latest.number) {
                coverage::reached("a node has missed a published message");
                let age = u64::from(millis) * 1_000_000;
                let missed_at = Instant(now.0.saturating_sub(age - age / DRIFT_DIVISOR));
                subscribers.note_gap(missed_at.max(self.woke_at));
            }
            let Some(outputs) = subscribers.serve(ops) else { return Some(Message::Busy(id)) };
            *latest = Served { number: id.number, outputs, at: now };
        }
        (id.number == latest.number).then(|| Message::Served(id, latest.outputs.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[derive(Default)]
    struct Log(Mutex<Vec<String>>);

    impl Subscribers for Log {
        fn serve(&self, _: &[PubSubOp]) -> Option<Vec<Output>> {
            self.0.lock().unwrap().push("served".into());
            Some(Vec::new())
        }

        fn note_gap(&self, at: Instant) {
            self.0.lock().unwrap().push(format!("gap at {}", at.0));
        }
    }

    #[test]
    fn a_round_is_served_once_and_only_a_missed_one_is_a_gap() {
        let log = Arc::new(Log::default());
        let mut receiver = Receiver { subscribers: Some(log.clone()), ..Receiver::default() };
        for (number, unconfirmed) in
            [(1, None), (1, None), (2, Some((1, 5))), (4, Some((3, 5))), (3, None)]
        {
            receiver.serve(RoundId { sender: 7, number }, &[], unconfirmed, Instant(5_000_001));
        }
        assert_eq!(*log.0.lock().unwrap(), ["served", "served", "gap at 1000001", "served"]);
    }

    #[test]
    fn a_gap_is_not_dated_too_early_by_a_fast_sender_and_a_slow_receiver() {
        let log = Arc::new(Log::default());
        let mut receiver = Receiver { subscribers: Some(log.clone()), ..Receiver::default() };
        // Ten seconds pass, which the sender takes for eleven and the receiver for nine.
        let (missed_at, id) = (Instant(5_000_000_000), RoundId { sender: 7, number: 2 });
        receiver.serve(id, &[], Some((1, 11_000)), missed_at + Duration::from_secs(9));
        let gap = log.0.lock().unwrap()[0].strip_prefix("gap at ").unwrap().parse().unwrap();
        assert!(Instant(gap) >= missed_at);
    }

    #[test]
    fn a_gap_is_not_counted_back_across_a_suspension() {
        const SECOND: u64 = 1_000_000_000;
        for (slept, expected) in [(0, 22 * SECOND), (25, 30 * SECOND)] {
            let log = Arc::new(Log::default());
            let mut receiver = Receiver { subscribers: Some(log.clone()), ..Receiver::default() };
            receiver.note_clocks(Timestamp(1000 * SECOND), Instant(SECOND));
            receiver.note_clocks(Timestamp((1029 + slept) * SECOND), Instant(30 * SECOND));
            let id = RoundId { sender: 7, number: 2 };
            receiver.serve(id, &[], Some((1, 10_000)), Instant(30 * SECOND));
            assert_eq!(log.0.lock().unwrap()[0], format!("gap at {expected}"));
        }
    }
}
