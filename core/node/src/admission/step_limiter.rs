//! How a worker limits the requests of many steps that its shards take.
//!
//! A write's steps run in one turn, and a trade needs several turns. So if large writes came back to
//! back, a trade would wait for all of them. Each coordinator limits its own, but any number of
//! coordinators may choose the same worker. A worker therefore takes only so many of their steps in
//! a turn, and after a turn that they made long, it takes none for a while. Those that it does not
//! take are refused as busy before anything is spent on them, and their coordinators try again.
//!
//! A read counts as a large write if it would fill a turn alone. One that is not taken is dropped,
//! since its coordinator sends it again and keeps what the other shards have answered.

use std::time::Duration;

use tallyport_model::{
    Instant,
    protocol::{RequestId, ToShard},
};

/// A message with no more steps than this is always taken.
const FEW_STEPS: usize = 256;
/// A turn takes no further large write once it has taken this many steps.
const STEPS_PER_TURN: usize = 8192;
/// A turn of this length is followed by a pause in large writes, if they may be its cause.
const LONG_TURN: Duration = Duration::from_millis(60);
/// They may be if one turn took this many of their steps, this recently. Their loads and their
/// commits take later turns of their own.
const MANY_STEPS: usize = STEPS_PER_TURN / 2;
const BLAME_TTL: Duration = Duration::from_millis(400);
/// A pause is this many times as long as the turn. The longest is shorter than the time for which a
/// coordinator tries a busy shard, so a client that sends one large write after another just waits.
const PAUSE_FACTOR: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct StepLimiter {
    /// The last request that was taken, and when. Its messages to the worker's other shards are taken
    /// too, since it can commit only with all of them.
    last: Option<(RequestId, Instant)>,
    /// The steps that were taken at that instant, which is to say in that turn.
    steps: usize,
    paused_until: Instant,
}

impl StepLimiter {
    /// Whether to take this message.
    #[inline]
    pub fn admits(&mut self, message: &ToShard, now: Instant) -> bool {
        let (id, steps) = match message {
            ToShard::Prepare { txn_meta, steps, .. } => (txn_meta.attempt.into(), steps.len()),
            ToShard::Decide(decide) => (decide.txn_meta.attempt.into(), decide.steps.len()),
            ToShard::Read { request_id, steps, .. } if steps.len() > STEPS_PER_TURN => {
                (*request_id, steps.len())
            }
            _ => return true,
        };
        self.admit(id, steps, now)
    }

    #[inline]
    fn admit(&mut self, id: RequestId, steps: usize, now: Instant) -> bool {
        if steps <= FEW_STEPS {
            return true;
        }
        let taken = if self.last.is_some_and(|(_, at)| at == now) { self.steps } else { 0 };
        let is_under_way = self.last.is_some_and(|(last, _)| last == id);
        let is_admitted = is_under_way || now >= self.paused_until && taken < STEPS_PER_TURN;
        if is_admitted {
            (self.last, self.steps) = (Some((id, now)), taken + steps);
        }
        is_admitted
    }

    pub fn end_turn(&mut self, began: Instant, ended: Instant) {
        let length = ended - began;
        let is_recent = |(_, at)| began - at < BLAME_TTL;
        if length >= LONG_TURN && self.steps >= MANY_STEPS && self.last.is_some_and(is_recent) {
            self.paused_until = self.paused_until.max(ended + MAX_PAUSE.min(length * PAUSE_FACTOR));
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Timestamp,
        protocol::{Confirmation, ReadPass},
        step::{Op, Step},
    };

    use super::*;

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
        limiter.end_turn(at(10), at(30));
        assert!(limiter.admit(request(4), 300, at(30)));
    }

    #[test]
    fn a_read_counts_only_if_it_would_fill_a_turn() {
        let read = |number, keys| {
            let step = Step { key: "k".into(), op: Op::Count, position: 1, answered: true };
            let (request_id, at, steps) = (request(number), Timestamp(0), vec![step; keys]);
            let (pass, time_left) = (ReadPass::First, Default::default());
            let confirmation = Confirmation::ReadIndex;
            ToShard::Read { request_id, at, pass, large: false, confirmation, steps, time_left }
        };
        let mut limiter = StepLimiter::default();
        let reads = [read(1, 2000), read(2, 20_000), read(3, 20_000), read(4, 2000)];
        assert_eq!(reads.map(|read| limiter.admits(&read, at(10))), [true, true, false, true]);
    }

    #[test]
    fn a_long_turn_pauses_large_writes_only_if_they_may_have_caused_it() {
        let mut limiter = StepLimiter::default();
        assert!(limiter.admit(request(1), 20_000, at(0)));
        limiter.end_turn(at(0), at(200));
        assert!(!limiter.admit(request(2), 300, at(599)));
        assert!(limiter.admit(request(3), 8, at(599)) && limiter.admit(request(4), 300, at(600)));
        limiter.end_turn(at(600), at(900));
        assert!(limiter.admit(request(5), 20_000, at(900)));
        limiter.end_turn(at(2000), at(2300));
        assert!(limiter.admit(request(6), 300, at(2300)));
    }
}
