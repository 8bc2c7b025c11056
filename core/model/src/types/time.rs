//! Two kinds of time: [`Instant`] measures durations, and [`Timestamp`] orders transactions.

use std::{cell::Cell, ops, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{
    step::UnixMillis,
    told_time::ToldTime,
    wall_time::{AGREEMENT, DATE_MARGIN, DISPUTE, Interval, MAX_AGE, MAX_ROUND_TRIP, Witnesses},
};

/// A reading of this process's monotonic clock, in nanoseconds. It means nothing to another node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl ops::Add<Duration> for Instant {
    type Output = Instant;

    #[inline]
    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(duration.as_nanos() as u64))
    }
}

impl ops::Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    #[inline]
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// How long a request may still wait, in milliseconds. It carries a deadline from one node to another,
/// whose clocks need not agree.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeLeft(pub u16);

impl TimeLeft {
    /// It is rounded up, so that the receiver does not give up before the sender has.
    #[inline]
    pub fn until(deadline: Instant, now: Instant) -> TimeLeft {
        let milliseconds = deadline.0.saturating_sub(now.0).div_ceil(1_000_000);
        TimeLeft(milliseconds.try_into().unwrap_or(u16::MAX))
    }

    /// The deadline by the clock of a receiver that has it `now`.
    #[inline]
    pub fn deadline(self, now: Instant) -> Instant {
        Instant(now.0.saturating_add(u64::from(self.0) * 1_000_000))
    }
}

/// A hybrid logical timestamp, which orders commits and snapshots. It resembles wall time in
/// nanoseconds, but no promise depends on how closely.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(
    #[serde(serialize_with = "crate::codec::fixed::serialize", deserialize_with = "plausible")]
    pub u64,
);

/// A suspension that is shorter than this is not told from drift.
const LEAST_SLEEP: Duration = Duration::from_millis(100);
/// No input is judged by a reading of the wall clock that came longer than this before it.
const MAX_WALL_AGE: Duration = Duration::from_millis(1);
/// No more of one step counts as a wait for other clocks, since this node may have stood still.
const MAX_WAIT_STEP: Duration = Duration::from_millis(250);

/// No clock starts later than this, the year 2116, so none runs out of timestamps.
const LATEST_START: Timestamp = Timestamp(1 << 62);

/// The least and the most that a clock's [limit](Clock::accepts) can be. They are 36 years above the
/// latest start, and 36 years below the first timestamp that does not decode.
const LIMITS: (u64, u64) = (5 << 60, 7 << 60);

/// No clock comes near this bound, so only damage or forgery passes it. See [`Clock::accepts`].
fn plausible<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let nanoseconds = crate::codec::fixed::deserialize(deserializer)?;
    let checked = Timestamp::checked(nanoseconds).map(|it| it.0);
    checked.ok_or_else(|| de::Error::custom("an absurd timestamp"))
}

impl Timestamp {
    /// A timestamp that a peer or a disk has given, unless it is absurd.
    #[inline]
    pub fn checked(nanoseconds: u64) -> Option<Timestamp> {
        (nanoseconds < 2 * LATEST_START.0).then_some(Timestamp(nanoseconds))
    }

    /// This reading of a node's own wall clock, or the [agreed time](Interval::if_agreed) if that shows
    /// the reading to be wrong. Of two clocks that differ it takes the earlier, since a third may side with that.
    fn corrected(self, agreed: [UnixMillis; 2]) -> Timestamp {
        let [earliest, latest] =
            agreed.map(|millis| Timestamp((millis as u64).saturating_mul(1_000_000)));
        let limit = latest.min(earliest + DATE_MARGIN) + DATE_MARGIN;
        if earliest <= self && self <= limit { self } else { earliest }
    }
}

impl ops::Add<Duration> for Timestamp {
    type Output = Timestamp;

    #[inline]
    fn add(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(duration.as_nanos() as u64))
    }
}

/// A hybrid logical clock. It is the monotonic clock plus an offset that only rises, so nodes that
/// talk keep in step. Unlike the textbook's, it has no separate counter, and heeds the wall time
/// only when it starts.
///
/// A timestamp from elsewhere raises the reading at once, but raises the offset only when the time
/// is next told. The last time told may be older than the timestamp. Counting from it would put this
/// clock ahead of the sender's, and busy nodes would keep overtaking each other.
#[derive(Debug)]
pub struct Clock {
    now: Instant,
    reading: Timestamp,
    /// The offset, as a reading and the instant from which it counts on.
    base: (Timestamp, Instant),
    /// This node's own wall clock when it was last told, and when that was.
    own_wall: (Timestamp, Instant),
    /// That clock when the latest input had arrived.
    wall_after_input: Timestamp,
    told: ToldTime,
    witnesses: Witnesses,
    /// The wall time that they and this node agreed on at that instant.
    agreed_wall: Interval,
    /// Whether the witnesses dispute its latest end, once that has been asked.
    is_date_disputed: Cell<Option<bool>>,
    /// When that was last narrow.
    last_agreement: Instant,
    /// The latest time that another node's wall clock is known to have shown.
    heard: Timestamp,
    /// Set while this machine may have slept. It is the reading when that was last suspected.
    doubt: Option<Timestamp>,
    /// Set while a shard's only voter has such a doubt. It is when it last had one, and for how long
    /// this node has run since without reading another clock.
    lone_doubt: Option<(Mark, Duration)>,
}

/// A moment, by which the readings of other clocks that are later can be told.
#[derive(Debug, Clone, Copy)]
pub struct Mark {
    /// A later answer has a higher timestamp, once some message has brought this clock up to date.
    pub(crate) stamp: Timestamp,
    /// An only voter has had no such message, so its question must also be later than this.
    pub(crate) asked_after: Instant,
}

impl Clock {
    /// `wall` is only a first guess, and may be wrong by any amount. Until it is given
    /// [witnesses](Clock::set_witnesses), this is the clock of a cluster's only node.
    pub fn new(now: Instant, wall: Timestamp) -> Clock {
        let reading = wall.min(LATEST_START);
        let witnesses = Witnesses::alone();
        let agreed_wall = witnesses.agree(wall, now);
        let (base, own_wall) = ((reading, now), (wall, now));
        Clock {
            now,
            reading,
            base,
            own_wall,
            wall_after_input: wall,
            told: ToldTime::default(),
            witnesses,
            agreed_wall,
            is_date_disputed: Cell::new(None),
            last_agreement: now,
            heard: Timestamp(0),
            doubt: None,
            lone_doubt: None,
        }
    }

    /// A clock that takes nothing from this node's wall clock, which may be fast. Other clocks would
    /// follow it one by one, and would order commits wrongly until all had. It starts from zero, and
    /// follows its peers, or else the [agreed wall time](Clock::agreed_start).
    pub fn follower(now: Instant, wall: Timestamp) -> Clock {
        Clock { reading: Timestamp(0), base: (Timestamp(0), now), ..Clock::new(now, wall) }
    }

    /// What a node's clocks should read when it first has a witness. That is the agreed wall time,
    /// unless a peer's clock, which may be a little behind it, has already been followed.
    pub fn agreed_start(&self) -> Timestamp {
        let agreed = self.agreed_wall(self.now).earliest.min(LATEST_START);
        if self.reading + DISPUTE < agreed { agreed } else { self.reading }
    }

    /// Tells what this node's own wall clock shows. It may jump either way.
    pub fn set_wall(&mut self, now: Instant, wall: Timestamp) {
        (self.own_wall, self.wall_after_input) = ((wall, now), wall);
        let was_narrow = self.agreed_wall.is_narrow();
        // mutant: wall_time_agreed
        self.agreed_wall = self.witnesses.agree(wall, now);
        self.is_date_disputed.set(None);
        if was_narrow || self.agreed_wall.is_narrow() {
            self.last_agreement = now;
        }
    }

    /// Tells what this node's own wall clock shows, now that more input has arrived within a turn. That
    /// input may ask for the time, and the asker takes the answer to be no older than its question.
    #[inline]
    pub fn set_wall_after_input(&mut self, now: Instant, wall: Timestamp) {
        self.wall_after_input = wall;
        // mutant: answer_follows_question
        if now - self.own_wall.1 > MAX_WALL_AGE {
            self.set_wall(now, wall);
        }
    }

    /// What `TIME` tells a script that runs now, if enough clocks agree. It is never carried forward by
    /// the monotonic clock, which could take it past the next reading.
    pub fn script_time(&self) -> Option<Timestamp> {
        self.tell_time(self.base.1, self.wall_after_input)
    }

    /// The same for a session, which has just read this node's `own` wall clock. If the clocks are further
    /// apart than a [told time](ToldTime) is passed on for, any choice could be behind one that was told.
    pub fn tell_time(&self, now: Instant, own: Timestamp) -> Option<Timestamp> {
        // mutant: time_needs_close_clocks
        let agreed = Some(self.agreed_wall(now)).filter(|it| it.is_narrow())?;
        Some(self.told.tell(own.corrected(agreed.if_agreed()?), agreed.latest))
    }

    /// Gives it the told time that all of its node's workers share.
    pub fn share_told_time(&mut self, told: ToldTime) {
        self.told = told;
    }

    /// The told time that a message must pass on, if its receiver's clock may not have reached it.
    #[inline]
    pub fn told_time(&self) -> Option<Timestamp> {
        let agreed = self.agreed_wall(self.base.1);
        self.told.recent(agreed.earliest, agreed.latest)
    }

    /// Takes in the one that a message has passed on.
    #[inline]
    pub fn hear_told_time(&self, theirs: Timestamp) {
        self.told.hear(theirs, self.agreed_wall(self.base.1).latest);
    }

    /// Tells what other nodes' wall clocks show.
    pub fn set_witnesses(&mut self, witnesses: Witnesses) {
        self.witnesses = witnesses;
        let wall_after_input = self.wall_after_input;
        self.set_wall(self.wall_instant(), self.own_wall());
        self.wall_after_input = wall_after_input;
        self.note_heard(self.witnesses.last_shown());
        // No answer that has already come may pass for one that is later than a new doubt.
        self.observe(self.witnesses.last_stamp());
        let is_open = |mark| !self.witnesses.is_alone && !self.is_confirmed_after(mark);
        (self.doubt, self.lone_doubt) = (
            self.doubt.filter(|&stamp| is_open(Mark { stamp, ..self.mark() })),
            self.lone_doubt.filter(|it| is_open(it.0)).map(|(mark, _)| (mark, Duration::ZERO)),
        );
    }

    /// Tells what another node's own wall clock showed when it sent a message, whose timestamp has been
    /// observed. If that is yet to come, either that clock is fast or this machine has slept.
    #[inline]
    pub fn hear_wall(&mut self, theirs: Timestamp) {
        self.note_heard(theirs);
        // mutant: sleep_unseen
        if theirs > self.latest_if_awake() {
            self.doubt = Some(self.reading).filter(|_| !self.witnesses.is_alone);
        }
    }

    /// A fast clock must not vouch for dates that are given after it has been put right.
    #[inline]
    fn note_heard(&mut self, theirs: Timestamp) {
        let latest = self.agreed_wall.latest + (self.base.1 - self.own_wall.1);
        self.heard = self.heard.max(theirs).min(latest);
    }

    /// Whether another clock has shown nearly this date, and nearly the present time. Nothing else
    /// rules out that both of this node's clocks have just leapt, which looks like a pause.
    #[inline]
    pub fn is_borne_out(&self, date: UnixMillis) -> bool {
        let limit = ((self.heard + DATE_MARGIN).0 / 1_000_000) as UnixMillis;
        // mutant: leap_believed
        self.witnesses.is_alone || date.max(self.wall()) <= limit
    }

    /// A wall time that has surely come, though any one node's clocks be wrong or have just leapt.
    pub fn wall_passed(&self) -> UnixMillis {
        ((self.heard.min(self.own_wall()).0 / 1_000_000) as UnixMillis).max(self.wall_reached())
    }

    /// Supposes that this machine has slept, until other clocks have been read again. This is for a
    /// shard's only voter, which must go on if no other node answers.
    pub fn doubt(&mut self) {
        if !self.witnesses.is_alone {
            let waited = self.lone_doubt.map_or(Duration::ZERO, |(_, waited)| waited);
            let mark = Mark { stamp: self.reading, asked_after: self.base.1 };
            (self.doubt, self.lone_doubt) = (Some(mark.stamp), Some((mark, waited)));
        }
    }

    /// The present moment, for [`Clock::may_have_slept`].
    #[inline]
    pub fn mark(&self) -> Mark {
        let asked_after = self.lone_doubt.map_or(Instant(0), |(mark, _)| mark.asked_after);
        Mark { stamp: self.reading, asked_after }
    }

    #[inline]
    fn latest_if_awake(&self) -> Timestamp {
        self.agreed_wall.latest + (self.base.1 - self.own_wall.1) + LEAST_SLEEP
    }

    /// Whether another clock has borne the wall time out since this moment.
    fn is_confirmed_after(&self, mark: Mark) -> bool {
        self.witnesses.least_shown_after(mark).is_some_and(|it| it <= self.latest_if_awake())
    }

    /// Whether a shard's only voter has given up waiting to learn if this machine has slept. The wall
    /// time may then be later than it seems, by any amount.
    #[inline]
    pub fn is_doubt_unanswered(&self) -> bool {
        self.lone_doubt.is_some_and(|(_, waited)| waited > MAX_ROUND_TRIP)
    }

    /// Whether the wall time is known well enough for a search of history, which has a wide margin.
    #[inline]
    pub fn is_time_sure(&self) -> bool {
        self.agreed_wall(self.now).is_narrow() && !self.is_doubt_unanswered()
    }

    /// Whether it is known well enough for a restore to believe a date, which has no margin.
    #[inline]
    pub fn is_time_precise(&self) -> bool {
        let (own, told) = self.own_wall;
        let ask = || self.witnesses.dispute_date(self.agreed_wall.latest, own, told);
        let is_disputed = self.is_date_disputed.get().unwrap_or_else(ask);
        self.is_date_disputed.set(Some(is_disputed));
        self.agreed_wall(self.now).is_precise() && !self.is_doubt_unanswered() && !is_disputed
    }

    /// What this node knows of the other nodes' wall clocks.
    pub fn witnesses(&self) -> &Witnesses {
        &self.witnesses
    }

    /// Whether the wall time rests on more than this node's clock, where there is any other.
    #[inline]
    pub fn has_witness(&self) -> bool {
        self.agreed_wall.earliest > Timestamp(0) || self.witnesses.is_alone
    }

    /// Whether this node's wall clock has stepped ahead, and the other clocks are yet to say if rightly.
    #[inline]
    pub fn has_stepped_ahead(&self) -> bool {
        self.witnesses.predate_step(self.own_wall.0, self.own_wall.1)
    }

    /// What this node's own wall clock shows now. Nothing may be decided by it.
    pub fn own_wall(&self) -> Timestamp {
        self.own_wall.0 + (self.now - self.own_wall.1)
    }

    /// When it shows [that](Clock::own_wall). In a long turn this is later than [`Clock::now`], so only this
    /// may be compared with a reading of any wall clock.
    pub fn wall_instant(&self) -> Instant {
        self.now.max(self.own_wall.1)
    }

    /// Bounds on the [agreed wall time](crate::wall_time) at `now`.
    pub fn agreed_wall(&self, now: Instant) -> Interval {
        let Interval { reached, earliest, latest } = self.agreed_wall;
        let elapsed = now - self.own_wall.1;
        // Both of this node's clocks may have leapt since it was told.
        let sure = if self.witnesses.is_alone { elapsed } else { elapsed.min(MAX_AGE) };
        let earliest = if self.has_witness() { earliest + sure } else { earliest };
        // mutant: shown_times_only
        let reached = if self.witnesses.is_alone { earliest } else { reached };
        Interval { reached, earliest, latest: latest + elapsed }
    }

    /// The wall time that a majority of clocks have shown. Only this may say that something is old.
    pub fn wall_reached(&self) -> UnixMillis {
        (self.agreed_wall(self.now).reached.0 / 1_000_000) as UnixMillis
    }

    /// The earliest that the wall time can be now, unless this node's clocks have just leapt.
    pub fn wall_earliest(&self) -> UnixMillis {
        (self.agreed_wall(self.now).earliest.0 / 1_000_000) as UnixMillis
    }

    /// No later wall time has come. Only this may say that something is still young.
    pub fn wall_limit(&self) -> UnixMillis {
        // mutant: unanswered_doubt_forgotten
        if self.has_witness() && !self.is_doubt_unanswered() {
            self.wall()
        } else {
            UnixMillis::MAX
        }
    }

    /// Whether asking the other clocks will not soon show if this wall time has passed, because they
    /// have differed about it, or been silent, for a while.
    pub fn is_disputed(&self, time: UnixMillis) -> bool {
        !self.witnesses.is_alone
            && self.own_wall.1 - self.last_agreement > AGREEMENT
            && time >= (self.agreed_wall.earliest.0 / 1_000_000) as UnixMillis
    }

    /// Whether this machine may have been suspended, with its clocks stopped, before this
    /// moment. New readings of the other clocks will tell. If none come, a shard's only voter stops
    /// waiting, and nothing [limits](Clock::wall_limit) the wall time.
    #[inline]
    pub fn may_have_slept(&self, mark: Mark) -> bool {
        self.doubt.is_some() && !self.is_doubt_unanswered() && !self.is_confirmed_after(mark)
    }

    /// The latest that the wall time can be now, which is how things are dated.
    pub fn wall(&self) -> UnixMillis {
        (self.agreed_wall(self.now).latest.0 / 1_000_000) as UnixMillis
    }

    /// If so, [`Clock::wall`] is later than this time. It is much cheaper than that.
    #[inline]
    pub fn is_wall_after(&self, time: UnixMillis) -> bool {
        i128::from(time) * 1_000_000 + 1_000_000 <= i128::from(self.agreed_wall.latest.0)
    }

    /// The same at a recent instant.
    pub fn wall_when(&self, instant: Instant) -> UnixMillis {
        let (wall, told) = (self.agreed_wall.latest, self.own_wall.1);
        (wall.0.saturating_add(instant.0).saturating_sub(told.0) / 1_000_000) as UnixMillis
    }

    /// The wall time at which this clock read a recent timestamp, supposing that it has not leapt since.
    pub fn wall_at(&self, at: Timestamp) -> UnixMillis {
        let (wall, told) = (self.agreed_wall.latest, self.own_wall.1);
        let wall = wall.0.saturating_add(self.base.1.0).saturating_sub(told.0);
        (wall.saturating_add(at.0).saturating_sub(self.reading.0) / 1_000_000) as UnixMillis
    }

    /// Lets time pass.
    pub fn advance(&mut self, now: Instant) {
        self.catch_up(now);
        if let Some((_, waited)) = &mut self.lone_doubt {
            *waited += MAX_WAIT_STEP.min(now - self.now);
        }
        self.now = self.now.max(now);
    }

    /// Lets time pass for timestamps, but not for [`Clock::now`]. If `now` is later than any time
    /// told before, it must have been read after all that has been observed had arrived.
    pub fn catch_up(&mut self, now: Instant) {
        if now > self.base.1 {
            self.reading = self.reading_at(now);
            self.base = (self.reading, now);
        }
    }

    /// What it will read at `now`, if it observes nothing later first.
    pub fn reading_at(&self, now: Instant) -> Timestamp {
        // mutant: clock_overtakes
        self.reading.max(self.base.0 + (now - self.base.1))
    }

    /// The monotonic time that was last given to [`Clock::advance`].
    #[inline]
    pub fn now(&self) -> Instant {
        self.now
    }

    /// At least every timestamp issued or observed so far.
    #[inline]
    pub fn reading(&self) -> Timestamp {
        self.reading
    }

    /// Whether a timestamp from another node is one that this clock may follow. Clocks only rise, so
    /// an absurd one would take the whole cluster to the end of what can be decoded, for ever.
    ///
    /// No honest clock comes within decades of the limit. A fixed limit would not do, since clocks
    /// that were raised to just below it would soon refuse each other. This one rises twice as fast
    /// as they do, until the year 2061.
    #[inline]
    pub fn accepts(&self, seen: Timestamp) -> bool {
        let limit = || self.agreed_wall.latest.0.saturating_mul(2).saturating_add(1 << 61);
        seen <= self.reading || seen.0 <= limit().clamp(LIMITS.0, LIMITS.1)
    }

    /// Keeps up with a timestamp from elsewhere.
    #[inline]
    pub fn observe(&mut self, seen: Timestamp) {
        self.reading = self.reading.max(seen);
    }

    /// Above every timestamp issued or observed so far.
    #[inline]
    pub fn issue(&mut self) -> Timestamp {
        self.reading = self.reading + Duration::from_nanos(1);
        self.reading
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wall_time::Reading;

    #[test]
    fn new_witnesses_do_not_take_the_time_of_scripts_back() {
        let wall = Timestamp(1_000_000_000_000);
        let mut clock = Clock::new(Instant(0), wall);
        let later = wall + Duration::from_micros(500);
        clock.set_wall_after_input(Instant(0), later);
        clock.set_witnesses(clock.witnesses.clone());
        assert_eq!(clock.script_time(), Some(later));
    }

    #[test]
    fn a_timestamp_that_arrives_late_in_a_turn_does_not_put_the_clock_ahead_of_its_sender() {
        let mut clock = Clock::new(Instant(0), Timestamp(1000));
        clock.observe(Timestamp(1040));
        clock.advance(Instant(0));
        assert_eq!(clock.reading(), Timestamp(1040));
        clock.advance(Instant(50));
        assert_eq!(clock.reading(), Timestamp(1050));
    }

    #[test]
    fn a_clock_at_the_latest_start_is_accepted_whatever_the_wall_clocks_say() {
        let decade = Duration::from_secs(10 * 365 * 86_400);
        let fast = Clock::new(Instant(0), Timestamp(u64::MAX));
        for wall in [0, 1 << 60, u64::MAX] {
            let clock = Clock::new(Instant(0), Timestamp(wall));
            assert!(clock.accepts(fast.reading() + decade));
            assert!(!clock.accepts(Timestamp(2 * LATEST_START.0 - decade.as_nanos() as u64)));
        }
    }

    #[test]
    fn a_clock_that_was_raised_to_the_limit_is_soon_accepted_by_a_slower_node() {
        let (wall, second) = (Timestamp(1_800_000_000_000_000_000), Duration::from_secs(1));
        let mut raised = Clock::new(Instant(0), wall + second);
        let limit = Timestamp(2 * (wall + second).0 + (1 << 61));
        assert!(raised.accepts(limit) && !raised.accepts(Timestamp(limit.0 + 1)));
        raised.observe(limit);
        raised.advance(Instant(1));
        assert!(!Clock::new(Instant(0), wall).accepts(raised.reading()));
        let later = Instant(0) + 3 * second;
        assert!(Clock::new(later, wall + 3 * second).accepts(raised.reading_at(later)));
    }

    #[test]
    fn a_leap_of_both_of_a_nodes_clocks_makes_nothing_old() {
        let (wall, now, leap) = (Timestamp(1 << 60), Instant(0), Duration::from_secs(7200));
        let (node, mut witnesses) = (crate::NodeId(1), Witnesses::default());
        let reading = Reading {
            node,
            time: wall,
            stamp: wall,
            asked: now,
            own_when_asked: wall,
            answered: now,
        };
        witnesses.add(reading, wall);
        let mut clock = Clock::new(now, wall);
        clock.set_witnesses(witnesses.clone());
        let is_safe = |clock: &Clock| clock.agreed_wall(now + leap).earliest <= wall + MAX_AGE;
        assert!(is_safe(&clock));
        clock.set_wall(now + leap, wall + leap);
        assert!(is_safe(&clock));
        // These may have waited in the worker's mailbox.
        clock.advance(now + leap);
        clock.set_witnesses(witnesses);
        assert!(is_safe(&clock));
    }

    #[test]
    fn a_small_leap_of_both_of_a_nodes_clocks_makes_nothing_old() {
        let (wall, now, leap) = (Timestamp(1 << 60), Instant(0), Duration::from_millis(1400));
        let (mut clock, mut witnesses) = (Clock::new(now, wall), Witnesses::default());
        for node in [1, 2].map(crate::NodeId) {
            let (time, own_when_asked) = (wall, wall);
            witnesses.add(
                Reading { node, time, stamp: wall, asked: now, own_when_asked, answered: now },
                wall,
            );
        }
        clock.set_witnesses(witnesses);
        let before = clock.wall_reached();
        clock.advance(now + leap);
        assert_eq!(clock.wall_reached(), before);
        clock.set_wall(now + leap, wall + leap);
        assert_eq!(clock.wall_reached(), before);
    }

    #[test]
    fn a_step_of_the_wall_clock_is_noticed_until_every_other_clock_is_read_again() {
        let (wall, start, millis) = (Timestamp(1 << 60), Instant(0), Duration::from_millis);
        let (mut clock, mut witnesses) = (Clock::new(start, wall), Witnesses::default());
        let mut read = |clock: &mut Clock, node, passed, step| {
            let (node, now, time) = (crate::NodeId(node), start + passed, wall + passed);
            let own_when_asked = time + step;
            let reading =
                Reading { node, time, stamp: time, asked: now, own_when_asked, answered: now };
            witnesses.add(reading, own_when_asked);
            clock.set_wall(now, own_when_asked);
            clock.set_witnesses(witnesses.clone());
            clock.has_stepped_ahead()
        };
        assert!(!read(&mut clock, 1, millis(0), millis(0)));
        assert!(!read(&mut clock, 2, millis(100), millis(100)));
        assert!(read(&mut clock, 1, millis(500), millis(400)));
        assert!(!read(&mut clock, 2, millis(501), millis(400)));
    }

    #[test]
    fn no_date_is_borne_out_after_a_leap_until_another_clock_has_come_near_it() {
        let (wall, start, millis) = (Timestamp(1 << 60), Instant(0), Duration::from_millis);
        let (mut clock, mut witnesses) = (Clock::new(start, wall), Witnesses::default());
        for node in [1, 2].map(crate::NodeId) {
            let (time, asked) = (wall, start);
            let reading =
                Reading { node, time, stamp: time, asked, own_when_asked: wall, answered: asked };
            witnesses.add(reading, wall);
        }
        clock.set_witnesses(witnesses);
        let before = clock.wall();
        assert!(clock.is_borne_out(before) && !clock.is_borne_out(before + 400));
        clock.hear_wall(wall + Duration::from_secs(3600));

        clock.set_wall(start + millis(400), wall + millis(400));
        clock.advance(start + millis(400));
        clock.hear_wall(wall + millis(1));
        assert!(!clock.is_borne_out(clock.wall()) && !clock.is_borne_out(before));
        // It was a pause.
        clock.hear_wall(wall + millis(390));
        assert!(clock.is_borne_out(clock.wall()));
    }

    #[test]
    fn a_clock_that_has_followed_a_faster_one_counts_on_from_there() {
        let mut clock = Clock::new(Instant(0), Timestamp(1000));
        clock.observe(Timestamp(5000));
        clock.catch_up(Instant(10));
        assert_eq!(clock.now(), Instant(0));
        clock.advance(Instant(110));
        assert_eq!(clock.reading(), Timestamp(5100));
    }
}
