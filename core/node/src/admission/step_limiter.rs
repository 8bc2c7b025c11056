//! How a worker limits the requests of many steps that its shards take.
//!
//! A write's steps run in one turn, and a trade needs several turns. So if large writes came back to
//! back, a trade would wait for all of them. Each coordinator limits its own, but any number of
//! coordinators may choose the same worker. A worker therefore takes only so many of their steps in
//! a turn, and after a turn that they made long, it takes none for a while. Those that it does not
//! take are refused as busy before anything is spent on them, and their coordinators try again.
//!
//! A huge write loads its keys over many turns before it runs. No other is taken meanwhile, since
//! they would finish loading together and run back to back, or even in one turn. The very largest must
//! also pass the [gate](super::giant_gate) of the whole node.
//!
//! A read counts as a large write if it would fill a turn alone. The [oldest](super::next_read) that is
//! not taken is kept. Any other is dropped, since its coordinator sends it again and keeps what the other
//! shards have answered.

use tallyport_model::{
    Instant,
    protocol::RequestId,
    records::{Read, ToShardRef},
};

use super::{
    giant_gate::{GiantGate, GiantPass},
    next_read::{NextRead, Part},
};
use crate::limits::{
    giant_gate::GIANT_STEPS,
    step_limiter::{
        BLAME_TTL, FEW_STEPS, LONG_TURN, MANY_STEPS, MAX_PAUSE, PAUSE_FACTOR, STEPS_PER_TURN,
    },
};

#[derive(Default)]
pub(crate) struct StepLimiter {
    /// The last request that was taken, and when. Its messages to the worker's other shards are taken
    /// too, since it can commit only with all of them.
    last: Option<(RequestId, Instant)>,
    /// The steps that were taken in that turn.
    steps: usize,
    /// Whether that turn is this one. The time cannot tell, since it leaps in a turn of over a second.
    is_this_turn: bool,
    paused_until: Instant,
    /// The last request that had more steps than a turn takes, for as long as it is loading.
    huge: Option<RequestId>,
    giants: GiantPass,
    next_read: NextRead,
}

impl StepLimiter {
    pub fn set_gate(&mut self, gate: GiantGate) {
        self.giants.gate = gate;
    }

    /// Whether to take this message.
    #[inline]
    pub fn admits(&mut self, message: &ToShardRef, now: Instant) -> bool {
        let (id, steps) = match message {
            ToShardRef::Prepare(it) => (it.txn_meta.attempt.into(), it.steps.len()),
            ToShardRef::Decide(it) => (it.txn_meta.attempt.into(), it.steps.len()),
            ToShardRef::Read(Read { request_id, steps, .. }) if steps.len() > STEPS_PER_TURN => {
                if self.next_read.id().is_some_and(|it| it < *request_id)
                    && !self.is_under_way(*request_id)
                {
                    return false;
                }
                // A read is cheaper than a write of as many steps, and is never a giant.
                (*request_id, steps.len().min(GIANT_STEPS))
            }
            _ => return true,
        };
        self.admit(id, steps, now)
    }

    /// Takes a part of a read that has not been admitted.
    pub fn turn_away(&mut self, part: Part, now: Instant) {
        self.next_read.offer(part, now);
    }

    /// The parts of the read that has been kept, once they would be admitted.
    #[inline]
    pub fn take_due_read(&mut self, now: Instant) -> Vec<Part> {
        self.next_read.expire(now);
        match self.next_read.id() {
            Some(id) if self.has_room(id, true, now) => self.next_read.take(now),
            _ => Vec::new(),
        }
    }

    /// When that may be. A huge write that is loading brings turns of its own.
    pub fn deadline(&self) -> Option<Instant> {
        (self.next_read.id().is_some() && self.huge.is_none()).then_some(self.paused_until)
    }

    fn is_under_way(&self, id: RequestId) -> bool {
        self.last.is_some_and(|(last, _)| last == id)
    }

    fn steps_of_this_turn(&self) -> usize {
        if self.is_this_turn { self.steps } else { 0 }
    }

    fn has_room(&self, id: RequestId, is_huge: bool, now: Instant) -> bool {
        now >= self.paused_until
            && self.steps_of_this_turn() < STEPS_PER_TURN
            && !(is_huge && self.huge.is_some_and(|it| it != id))
    }

    #[inline]
    fn admit(&mut self, id: RequestId, steps: usize, now: Instant) -> bool {
        if steps <= FEW_STEPS {
            return true;
        }
        let taken = self.steps_of_this_turn();
        let is_admitted = self.is_under_way(id)
            || self.has_room(id, steps > STEPS_PER_TURN, now)
                && (steps <= GIANT_STEPS || self.giants.enter(id, now));
        if is_admitted {
            (self.last, self.steps, self.is_this_turn) = (Some((id, now)), taken + steps, true);
        }
        is_admitted
    }

    /// `is_loading` says whether a write is still waiting for its keys on one of the worker's shards.
    pub fn end_turn(
        &mut self,
        began: Instant,
        ended: Instant,
        is_loading: impl FnOnce(RequestId) -> bool,
    ) {
        self.is_this_turn = false;
        let length = ended - began;
        let is_recent = |(_, at)| began - at < BLAME_TTL;
        let last = self.last.filter(|&last| is_recent(last));
        let may_be_cause = self.huge.is_some() || self.steps >= MANY_STEPS && last.is_some();
        let newest = last.filter(|_| self.steps > STEPS_PER_TURN).map(|(id, _)| id);
        self.huge = self.huge.or(newest).filter(|&id| is_loading(id));
        self.giants.end_turn(length, ended, self.huge.is_some());
        if length >= LONG_TURN && may_be_cause {
            self.paused_until = self.paused_until.max(ended + MAX_PAUSE.min(length * PAUSE_FACTOR));
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Address, Endpoint, GroupId, NodeId, TimeLeft, Timestamp,
        protocol::{Confirmation, ReadPass},
        step::{Op, Step},
    };

    use tallyport_model::protocol::ToShard;

    use super::*;

    fn admits(limiter: &mut StepLimiter, message: &ToShard, now: Instant) -> bool {
        message.with_view(|view| limiter.admits(&view, now)).expect("it is flat")
    }

    fn request(number: u64) -> RequestId {
        RequestId { issued_at: Timestamp(number), ..RequestId::default() }
    }

    fn at(milliseconds: u64) -> Instant {
        Instant(milliseconds * 1_000_000)
    }

    #[test]
    fn a_turn_takes_all_of_one_huge_write_and_no_other_large_one() {
        let mut limiter = StepLimiter::default();
        let messages = [(1, 20_000), (2, 300), (1, 20_000), (3, 8)];
        let taken = messages.map(|(number, steps)| limiter.admit(request(number), steps, at(10)));
        assert_eq!(taken, [true, false, true, true]);
        limiter.end_turn(at(10), at(30), |_| false);
        assert!(limiter.admit(request(4), 300, at(30)));
    }

    #[test]
    fn a_turn_that_has_lasted_a_second_takes_no_second_huge_write() {
        let mut limiter = StepLimiter::default();
        assert!(limiter.admit(request(1), 20_000, at(0)));
        assert!(!limiter.admit(request(2), 20_000, at(1000)));
    }

    #[test]
    fn a_huge_write_goes_alone_and_is_followed_by_a_pause_however_long_it_loads() {
        let mut limiter = StepLimiter::default();
        assert!(limiter.admit(request(1), 120_000, at(0)));
        limiter.end_turn(at(0), at(30), |id| id == request(1));
        assert!(!limiter.admit(request(2), 120_000, at(30)));
        assert!(limiter.admit(request(3), 1000, at(30)));
        limiter.end_turn(at(30), at(40), |id| id == request(1));
        limiter.end_turn(at(700), at(900), |_| false);
        assert!(!limiter.admit(request(2), 120_000, at(1299)));
        assert!(limiter.admit(request(2), 120_000, at(1300)));
    }

    fn workers_of_one_node() -> [StepLimiter; 2] {
        let (gate, mut workers) = (GiantGate::default(), <[StepLimiter; 2]>::default());
        workers.iter_mut().for_each(|worker| worker.set_gate(gate.clone()));
        workers
    }

    #[test]
    fn a_node_runs_one_giant_at_a_time() {
        let [mut first, mut second] = workers_of_one_node();
        assert!(first.admit(request(1), 120_000, at(0)));
        assert!(!second.admit(request(2), 120_000, at(0)));
        first.end_turn(at(0), at(30), |_| true);
        assert!(!second.admit(request(2), 120_000, at(40)));
        assert!(second.admit(request(3), 20_000, at(40)));
        second.end_turn(at(40), at(50), |_| false);
        first.end_turn(at(50), at(300), |_| false);
        assert!(second.admit(request(2), 120_000, at(300)));
    }

    #[test]
    fn a_starved_node_pauses_for_other_giants_but_not_for_the_rest_of_the_same_one() {
        let [mut first, mut second] = workers_of_one_node();
        assert!(first.admit(request(1), 60_000, at(0)));
        first.end_turn(at(0), at(800), |_| false);
        assert!(second.admit(request(1), 60_000, at(900)));
        second.end_turn(at(900), at(1000), |_| false);
        assert!(first.admit(request(2), 20_000, at(2000)));
        first.end_turn(at(2000), at(2010), |_| false);
        assert!(!first.admit(request(3), 120_000, at(3799)));
        assert!(first.admit(request(3), 120_000, at(3800)));
    }

    fn read(number: u64, keys: usize) -> ToShard {
        let step = Step { key: "k".into(), op: Op::Count, position: 1, answered: true };
        let (request_id, at, steps) = (request(number), Timestamp(0), vec![step; keys]);
        let (pass, time_left) = (ReadPass::First, TimeLeft(1000));
        let confirmation = Confirmation::ReadIndex;
        ToShard::Read {
            request_id,
            at,
            pass,
            large: false,
            confirmation,
            steps: steps.into(),
            time_left,
        }
    }

    fn turn_away(limiter: &mut StepLimiter, number: u64, shard: u16, now: Instant) {
        let message = read(number, 20_000);
        assert!(!admits(limiter, &message, now));
        let from = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };
        limiter.turn_away(Part { shard: GroupId(shard), from, shards: 2, message }, now);
    }

    /// The number, the shard and the milliseconds left of each part.
    fn due(limiter: &mut StepLimiter, now: Instant) -> Vec<(u64, u16, u16)> {
        let parts =
            limiter.take_due_read(now).into_iter().map(|Part { shard, message, .. }| {
                assert!(admits(limiter, &message, now));
                let ToShard::Read { request_id, time_left, .. } = message else { panic!() };
                (request_id.issued_at.0, shard.0, time_left.0)
            });
        parts.collect()
    }

    #[test]
    fn the_oldest_huge_read_goes_next_in_whatever_order_they_come() {
        for [first, others @ ..] in [[2, 1, 3, 4], [3, 4, 2, 1], [4, 2, 1, 3]] {
            let mut limiter = StepLimiter::default();
            assert!(admits(&mut limiter, &read(first, 20_000), at(0)));
            for (number, shard) in others.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 1)]) {
                turn_away(&mut limiter, number, shard, at(0));
            }
            assert_eq!(due(&mut limiter, at(0)), []);
            limiter.end_turn(at(0), at(100), |_| false);
            assert_eq!((due(&mut limiter, at(299)), limiter.deadline()), (vec![], Some(at(300))));
            turn_away(&mut limiter, 5, 0, at(300));
            assert_eq!(due(&mut limiter, at(300)), [(1, 0, 700), (1, 1, 700)]);
            assert_eq!(limiter.deadline(), None);
        }
    }

    #[test]
    fn a_kept_read_whose_time_has_run_out_holds_up_no_other() {
        let mut limiter = StepLimiter::default();
        assert!(admits(&mut limiter, &read(2, 20_000), at(0)));
        turn_away(&mut limiter, 1, 0, at(0));
        limiter.end_turn(at(0), at(900), |_| false);
        assert_eq!(due(&mut limiter, at(1400)), []);
        assert!(admits(&mut limiter, &read(3, 20_000), at(1400)));
    }

    #[test]
    fn a_read_counts_only_if_it_would_fill_a_turn() {
        let mut limiter = StepLimiter::default();
        let reads = [read(1, 2000), read(2, 20_000), read(3, 20_000), read(4, 2000)];
        assert_eq!(
            reads.map(|read| admits(&mut limiter, &read, at(10))),
            [true, true, false, true]
        );
    }

    #[test]
    fn a_long_turn_pauses_large_writes_only_if_they_may_have_caused_it() {
        let mut limiter = StepLimiter::default();
        assert!(limiter.admit(request(1), 20_000, at(0)));
        limiter.end_turn(at(0), at(200), |_| false);
        assert!(!limiter.admit(request(2), 300, at(599)));
        assert!(limiter.admit(request(3), 8, at(599)) && limiter.admit(request(4), 300, at(600)));
        limiter.end_turn(at(600), at(900), |_| false);
        assert!(limiter.admit(request(5), 20_000, at(900)));
        limiter.end_turn(at(2000), at(2300), |_| false);
        assert!(limiter.admit(request(6), 300, at(2300)));
    }
}
