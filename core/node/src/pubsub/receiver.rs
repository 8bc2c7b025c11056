//! Serves each round at most once and in order, and notices one that it has missed, or a sender that has stopped.

use std::sync::Arc;

use tallyport_model::{
    HashMap, Instant, Timestamp, coverage,
    placement::ShardMap,
    pubsub::{Message, PubSubOp, RoundId},
    step::Output,
};

use super::heartbeat_interval;
use crate::limits::receiver::{DRIFT_DIVISOR, LEAP, SENDER_LIFETIME, SILENT_CHECKS};

/// The subscribers of a whole node, which all of its workers share.
pub trait Subscribers: Send + Sync {
    /// An output for each op, or nothing if there is no room for more messages just now.
    fn serve(&self, ops: &[PubSubOp]) -> Option<Vec<Output>>;

    /// Ends the connections that were subscribers at this time, since they may have missed a message.
    fn note_gap(&self, at: Instant);

    /// The same for a node that has just joined. No publisher knew of it before, so none has a backlog for it.
    fn note_first_map(&self, at: Instant) {
        self.note_gap(at);
    }

    /// After a gap, lets no message wait for the transactions that this sender has announced.
    fn give_up_on(&self, _sender: u64) {}
}

#[derive(Default)]
struct Served {
    number: u64,
    outputs: Vec<Output>,
    at: Instant,
    /// How many more checks may find its sender silent. Zero once it has been given up.
    checks_left: u8,
    /// Whether it was its sender's last, after which silence hides nothing.
    is_last: bool,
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
    /// When to look for silent senders, if any is still expected to speak.
    check_at: Option<Instant>,
    nodes: usize,
    /// The node has no map yet, and may not have joined. No publisher knows of it until it has.
    may_be_new: bool,
}

impl Receiver {
    pub fn new(may_be_new: bool) -> Receiver {
        Receiver { may_be_new, ..Receiver::default() }
    }

    pub fn set_map(&mut self, map: &ShardMap, now: Instant) {
        if std::mem::take(&mut self.may_be_new) && map.members.len() > 1 {
            self.subscribers.iter().for_each(|it| it.note_first_map(now));
        }
        self.nodes = map.members.len();
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.check_at
    }

    #[inline]
    pub fn tick(&mut self, now: Instant) {
        if self.check_at.take_if(|at| *at <= now).is_some() {
            self.check_senders(now);
        }
    }

    fn check_senders(&mut self, now: Instant) {
        let mut lost = Vec::new();
        for (&id, sender) in
            self.served.iter_mut().filter(|(_, it)| it.checks_left > 0 && !it.is_last)
        {
            sender.checks_left -= 1;
            match sender.checks_left {
                0 => lost.push(id),
                _ => self.check_at = Some(now + heartbeat_interval(self.nodes)),
            }
        }
        if let Some(subscribers) = self.subscribers.as_ref().filter(|_| !lost.is_empty()) {
            coverage::reached("a publisher has fallen silent");
            subscribers.note_gap(now);
            lost.sort_unstable();
            lost.into_iter().for_each(|sender| subscribers.give_up_on(sender));
        }
    }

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
        latest.checks_left = SILENT_CHECKS;
        self.check_at.get_or_insert(now + heartbeat_interval(self.nodes));
        if id.number > latest.number {
            // mutant: gap_closes_subscribers
            if let Some((_, millis)) = unconfirmed.filter(|&(number, _)| number > latest.number) {
                coverage::reached("a node has missed a published message");
                let age = u64::from(millis) * 1_000_000;
                let missed_at = Instant(now.0.saturating_sub(age - age / DRIFT_DIVISOR));
                subscribers.note_gap(missed_at.max(self.woke_at));
                subscribers.give_up_on(id.sender);
            }
            let Some(outputs) = subscribers.serve(ops) else { return Some(Message::Busy(id)) };
            *latest = Served { number: id.number, outputs, at: now, ..*latest };
        }
        (id.number == latest.number).then(|| Message::Served(id, latest.outputs.clone()))
    }

    /// Serves a sender's last round, which shows like any other whether an earlier one was missed.
    pub fn serve_last(
        &mut self,
        id: RoundId,
        unconfirmed: Option<(u64, u32)>,
        now: Instant,
    ) -> Option<Message> {
        let reply = self.serve(id, &[], unconfirmed, now);
        self.served.entry(id.sender).and_modify(|latest| latest.is_last = true);
        reply
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Mutex, time::Duration};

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
    fn a_sender_that_stops_is_one_gap() {
        let log = Arc::new(Log::default());
        let mut receiver = Receiver::new(false);
        receiver.subscribers = Some(log.clone());
        for number in 1..30 {
            let now = Instant(0) + Duration::from_secs(number);
            receiver.tick(now);
            if number < 10 {
                receiver.serve(RoundId { sender: 7, number }, &[], None, now);
            }
        }
        assert_eq!(log.0.lock().unwrap()[9..], ["gap at 13000000000"]);
        assert_eq!(receiver.deadline(), None);
    }

    #[test]
    fn silence_after_a_last_round_is_no_gap_but_a_round_missed_before_it_is() {
        for (published, gaps) in [(1, 0), (2, 1)] {
            let log = Arc::new(Log::default());
            let mut receiver = Receiver::new(false);
            receiver.subscribers = Some(log.clone());
            let id = |number| RoundId { sender: 7, number };
            receiver.serve(id(1), &[], None, Instant(0));
            receiver.serve_last(id(3), Some((published, 0)), Instant(0));
            // A copy of an earlier round may come late.
            receiver.serve(id(1), &[], None, Instant(0));
            (1..30).for_each(|seconds| receiver.tick(Instant(0) + Duration::from_secs(seconds)));
            assert_eq!(
                log.0.lock().unwrap().iter().filter(|it| it.starts_with("gap")).count(),
                gaps
            );
        }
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
