//! Requests that wait for other nodes' wall clocks, before they may see a key that [expires](super::expiry)
//! or date a commit.

use std::collections::BTreeMap;

use tallyport_model::{
    Clock, Instant, Mark, NodeId, coverage, protocol::Refusal, step::UnixMillis,
};

use crate::{
    Effect,
    eval::plan::Plan,
    ids::RoundId,
    limits::clocks::CLOCK_INTERVAL,
    mvcc::cache::{BlockedRequest, Cache},
    outbox::Outbox,
    wait::{Halt, Wait},
};

/// No request lives this long.
const HORIZON_MILLIS: UnixMillis = 10_000;

/// What is known of the wall time at which a request came.
///
/// A machine that was suspended with its clocks stopped goes by the old time. But the answers to a
/// round bring other nodes' wall clocks with them, which show the sleep.
#[derive(Clone, Copy)]
pub enum Arrival {
    /// It came before this round began.
    BeforeRound(RoundId),
    /// It came before this moment, and another node's wall clock has been heard since.
    BeforeMark(Mark),
    /// The wall time can have been no later than this.
    By(UnixMillis),
}

impl Arrival {
    #[inline]
    pub fn now(clock: &Clock, outbox: &Outbox) -> Arrival {
        match clock.witnesses().is_alone {
            true => Arrival::By(clock.wall_limit()),
            false => Arrival::BeforeRound(outbox.next_round()),
        }
    }

    /// A request from another node has brought that node's wall clock with it, and needs no round.
    #[inline]
    pub fn of_request(
        from: NodeId,
        here: Option<NodeId>,
        clock: &Clock,
        outbox: &Outbox,
    ) -> Arrival {
        match here.is_some_and(|node| node != from) {
            true => Arrival::BeforeMark(clock.mark()),
            false => Arrival::now(clock, outbox),
        }
    }

    /// The latest that the wall time can have been. If that is not yet known, it asks for what is needed.
    pub fn limit(&mut self, clock: &Clock, outbox: &mut Outbox) -> Option<UnixMillis> {
        loop {
            *self = match *self {
                Arrival::BeforeRound(round) if !outbox.has_confirmed(round) => {
                    outbox.want_round(round);
                    return None;
                }
                Arrival::BeforeRound(_) => Arrival::BeforeMark(clock.mark()),
                // mutant: write_after_sleep
                Arrival::BeforeMark(mark) if clock.may_have_slept(mark) => return None,
                Arrival::BeforeMark(_) => Arrival::By(clock.wall_limit()),
                Arrival::By(time) => return Some(time.min(clock.wall_limit())),
            }
        }
    }
}

/// What expiry needs of a job or a read.
pub struct Arrived<'a> {
    /// What to wake, if it must wait.
    pub name: BlockedRequest,
    pub plan: &'a mut Plan,
    pub arrival: &'a mut Arrival,
}

/// What a request needs new readings of the clocks to show.
#[derive(Clone, Copy)]
enum Question {
    /// Whether this time, which is a key's, has passed.
    HasPassed(UnixMillis),
    /// Whether this machine had slept before this moment.
    HasSlept(Mark),
}

/// The requests that wait to learn the time.
#[derive(Default)]
pub struct AwaitingClocks {
    by_round: BTreeMap<RoundId, Vec<BlockedRequest>>,
    requests: Vec<(BlockedRequest, Question)>,
    due: Instant,
}

impl AwaitingClocks {
    #[inline]
    pub fn deadline(&self, outbox: &Outbox) -> Option<Instant> {
        let first = || self.by_round.keys().next();
        if !self.by_round.is_empty() && first().is_some_and(|&round| outbox.has_confirmed(round)) {
            return Some(Instant(0));
        }
        (!self.requests.is_empty()).then_some(self.due)
    }

    /// Whether any request waits for a round.
    pub fn awaits_round(&self) -> bool {
        !self.by_round.is_empty()
    }

    /// Parks a request until it is known, of each of its keys, whether that had expired when it came.
    /// Keys that expire later do not hold it up, or one that names many might wait for ever.
    #[inline]
    pub fn await_expiry_times(
        &mut self,
        request: &mut Arrived,
        cache: &Cache,
        clock: &Clock,
        outbox: &mut Outbox,
    ) -> Result<(), Halt> {
        if expiry_times(request.plan, cache).all(|at| at < clock.wall_reached()) {
            return Ok(());
        }
        let came_by = self.await_arrival(request, clock, outbox)?;
        let latest = expiry_times(request.plan, cache).filter(|&at| at < came_by).max();
        // mutant: doubtful_key_refused
        let Some(at) = latest.filter(|&at| at >= clock.wall_reached()) else { return Ok(()) };
        if clock.is_disputed(at) {
            coverage::reached("clocks differ about whether a key has expired");
            return Err(Refusal::Blocked.into());
        }
        coverage::reached("a request waits for clocks to show that a key has expired");
        self.ask_clocks(request.name, Question::HasPassed(at), clock, outbox);
        Err(Wait::Clock.into())
    }

    /// The latest that the wall time can have been when a request came. It is parked until that is known.
    pub fn await_arrival(
        &mut self,
        request: &mut Arrived,
        clock: &Clock,
        outbox: &mut Outbox,
    ) -> Result<UnixMillis, Wait> {
        let limit = request.arrival.limit(clock, outbox);
        match *request.arrival {
            Arrival::BeforeRound(round) => {
                self.by_round.entry(round).or_default().push(request.name)
            }
            Arrival::BeforeMark(mark) => {
                self.ask_clocks(request.name, Question::HasSlept(mark), clock, outbox)
            }
            Arrival::By(_) => {}
        }
        limit.ok_or(Wait::Clock)
    }

    fn ask_clocks(
        &mut self,
        request: BlockedRequest,
        question: Question,
        clock: &Clock,
        outbox: &mut Outbox,
    ) {
        if self.requests.is_empty() {
            self.due = clock.now() + CLOCK_INTERVAL;
            outbox.send(Effect::ReadClocks);
        }
        self.requests.push((request, question));
    }

    /// The requests that waited for the earliest round, if that has been confirmed.
    pub fn take_confirmed(&mut self, outbox: &Outbox) -> Option<Vec<BlockedRequest>> {
        let first = self.by_round.first_entry()?;
        outbox.has_confirmed(*first.key()).then(|| first.remove())
    }

    /// If it is time to look, the requests for which the clocks have spoken. It reads them again for the
    /// others.
    pub fn take_answered(
        &mut self,
        has_ended: impl Fn(BlockedRequest) -> bool,
        clock: &Clock,
        outbox: &mut Outbox,
    ) -> Option<Vec<BlockedRequest>> {
        self.deadline(outbox).filter(|&due| due <= clock.now())?;
        let mut ready = Vec::new();
        self.requests.retain(|&(request, question)| {
            let is_open = match question {
                Question::HasPassed(at) => {
                    (clock.wall_reached()..clock.wall_limit()).contains(&at)
                        && !clock.is_disputed(at)
                }
                Question::HasSlept(mark) => clock.may_have_slept(mark),
            };
            let waits_on = is_open && !has_ended(request);
            ready.extend((!waits_on).then_some(request));
            waits_on
        });
        if !self.requests.is_empty() {
            outbox.send(Effect::ReadClocks);
        }
        self.due = clock.now() + CLOCK_INTERVAL;
        Some(ready)
    }
}

/// The latest time with which a key can have expired so far, under any leader. While the clocks differ
/// too widely to say, it is the latest that has surely passed.
pub fn latest_passed(clock: &Clock) -> UnixMillis {
    let now = if clock.is_time_sure() { clock.wall() } else { clock.wall_earliest() };
    now.max(clock.wall_reached()) - 1
}

/// A time with which a key has expired, unless no clock that counts has reached it. In a dispute the
/// faster one counts, since the key may have gone before that began.
#[inline]
pub fn if_credible(expired: UnixMillis, clock: &Clock) -> UnixMillis {
    #[cold]
    fn latest_credible(clock: &Clock) -> UnixMillis {
        clock.wall().max(clock.wall_reached()) - 1
    }
    if clock.is_wall_after(expired) { expired } else { expired.min(latest_credible(clock)) }
}

/// Whether this time cannot come while a request lives. Another leader takes it to have passed only if
/// several clocks are wrong, and to wait for it then would stop requests for as long as they are.
pub fn is_far_off(time: UnixMillis, clock: &Clock) -> bool {
    time > clock.wall_limit().saturating_add(HORIZON_MILLIS)
}

/// Whether a key with this time is sure to last for as long as a request that came by then.
#[inline(never)]
pub fn outlives_request(time: UnixMillis, came_by: Option<UnixMillis>, clock: &Clock) -> bool {
    came_by.is_some_and(|it| it <= time) && is_far_off(time, clock) && time >= clock.wall_reached()
}

pub fn expiry_times<'a>(plan: &'a Plan, cache: &'a Cache) -> impl Iterator<Item = UnixMillis> + 'a {
    plan.keys().filter_map(|id| cache[id].meta.expires).map(|at| at.get())
}
