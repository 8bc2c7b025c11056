//! The wall time that several nodes agree on.
//!
//! **Nothing is deleted, refused for good or left out on the word of one wall clock.** Each node
//! keeps asking a few other machines for the time, and goes by what a majority of those clocks say,
//! its own among them. The result is an interval, as in Marzullo's algorithm. Its latest end dates
//! what happens now. Only a time that those clocks have really shown makes anything old, since the
//! interval is carried forward from their answers by this node's monotonic clock.
//!
//! Nothing settles a dispute between two clocks but a third. A node's monotonic clock is no second
//! opinion, since one counter drives it and the wall clock.
//!
//! This assumes that no two of those clocks are wrong within seconds of each other. A cluster of one
//! node has no second opinion, and believes its own clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Instant, Mark, NodeId, Timestamp, step::UnixMillis};

/// A node heeds the clocks of at most this many others.
pub const MAX_WITNESSES: usize = 4;
/// An answer that took longer than this says too little about the time.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// An older reading no longer counts. Nor does anything grow old over a longer pause.
pub const MAX_AGE: Duration = Duration::from_secs(2);
/// A reading is carried forward by the monotonic clock, which may gain or lose this fraction.
const DRIFT_DIVISOR: u32 = 10;
/// A node may read its clocks this long before it reads its sockets.
const SLACK: Duration = Duration::from_millis(10);
/// Clocks that are no further apart than this agree.
pub(crate) const AGREEMENT: Duration = Duration::from_millis(500);
/// A date that may be later than the truth by more than this ends no restore. A node whose own clock
/// is wrong knows the time to within 120 ms and a round trip, just before it reads the others again.
pub(crate) const DATE_MARGIN: Duration = Duration::from_millis(150);
/// Clocks that are further apart than this do not say what time it is.
pub const DISPUTE: Duration = Duration::from_secs(2);

/// Names one boot of one machine. All of its processes and containers read the same wall clock.
pub type Kernel = u64;

/// How one node reads another's wall clock.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Message {
    /// Asks for the time.
    Ask {
        /// Tells the asker when it asked, and means nothing to anybody else.
        token: u64,
        /// The asker's own wall clock, in nanoseconds since 1970.
        askers: u64,
    },
    /// The answer to an `Ask`.
    Tell {
        /// Copied from the question.
        token: u64,
        /// Copied from the question.
        askers: u64,
        /// The sender's own wall clock.
        own: u64,
        /// The kernel that keeps that clock.
        kernel: Kernel,
    },
}

/// Bounds on the true wall time, in nanoseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Interval {
    /// A majority of the clocks have shown this time, so it has come whatever this node's clocks
    /// have done since. It lags by the age of their answers, and is zero if nothing is known.
    pub reached: Timestamp,
    /// This time has come, unless this node's clocks have just leapt. It is zero if nothing is known.
    pub earliest: Timestamp,
    /// No later time has come.
    pub latest: Timestamp,
}

impl Interval {
    fn exactly(time: Timestamp) -> Interval {
        Interval { reached: time, earliest: time, latest: time }
    }

    fn width(self) -> Duration {
        distance(self.earliest, self.latest)
    }

    fn contains(self, time: Timestamp) -> bool {
        (self.earliest..=self.latest).contains(&time)
    }

    /// Whether the clocks agree.
    pub fn is_narrow(self) -> bool {
        self.earliest > Timestamp(0) && self.width() <= AGREEMENT
    }

    /// Whether its latest end is near enough to the truth for a restore to end by it.
    pub(crate) fn is_precise(self) -> bool {
        self.earliest > Timestamp(0) && self.width() <= DATE_MARGIN
    }

    /// The two ends in milliseconds, unless they are too far apart to say what time it is.
    pub fn if_agreed(self) -> Option<[UnixMillis; 2]> {
        let is_agreed = self.earliest > Timestamp(0) && self.width() <= DISPUTE;
        is_agreed.then(|| [self.earliest, self.latest].map(|it| (it.0 / 1_000_000) as UnixMillis))
    }
}

/// What another node's clock showed at some moment between two instants.
#[derive(Debug, Clone, Copy)]
pub struct Reading {
    /// Whose clock it is.
    pub node: NodeId,
    /// What it showed.
    pub time: Timestamp,
    /// What that node's hybrid clock read then.
    pub stamp: Timestamp,
    /// When the question was sent.
    pub asked: Instant,
    /// What this node's own wall clock showed then.
    pub own_when_asked: Timestamp,
    /// When the answer came.
    pub answered: Instant,
}

impl Reading {
    /// If this node's `own` wall clock has jumped, it may be wrong, or the machine may have slept
    /// while its monotonic clock stood still. Only a new reading can tell.
    fn is_fresh(&self, now: Instant, own: Timestamp) -> bool {
        let jump = distance(own, self.own_when_asked + (now - self.asked));
        // mutant: readings_end_at_a_jump
        now - self.answered <= MAX_AGE && jump <= AGREEMENT
    }

    /// Bounds on what that clock shows now, when our `own` shows this.
    fn bounds(&self, now: Instant, own: Timestamp) -> Interval {
        // Every turn asks this of every reading, and it is much quicker in nanoseconds.
        let [least, most] = [self.answered, self.asked].map(|then| now.0.saturating_sub(then.0));
        let (drift, slack) = (|time| time / u64::from(DRIFT_DIVISOR), SLACK.as_nanos() as u64);
        let by_own = own.0.saturating_sub(self.own_when_asked.0);
        let earliest = self.time.0.saturating_add(least - drift(least));
        let earliest = Timestamp(earliest.saturating_sub(slack).max(1));
        let passed = by_own.max(most.saturating_add(drift(most)));
        let latest = Timestamp(self.time.0.saturating_add(passed).saturating_add(slack));
        Interval { reached: self.time, earliest, latest }
    }

    /// What that clock shows now. If it may show the same as our `own`, it is taken to.
    fn carried_to(&self, now: Instant, own: Timestamp) -> Interval {
        let bounds = self.bounds(now, own);
        match bounds.contains(own) {
            true => Interval { reached: self.time, ..Interval::exactly(own) },
            false => bounds,
        }
    }
}

/// What a node knows of the other nodes' clocks. At first it knows nothing.
#[derive(Debug, Clone, Default)]
pub struct Witnesses {
    /// The node is its cluster's only member.
    pub is_alone: bool,
    /// The node's kernel, if the cluster has others. Only an answer that names one of those is another clock's.
    pub own_kernel: Option<Kernel>,
    readings: Vec<Reading>,
    /// The latest answer of a node on this machine, while no other machine answers. It has no vote.
    companion: Option<Reading>,
    /// The newest reading followed a fresh one of the same clock, so others have had a round to answer.
    has_waited: bool,
    /// The last time that rested on a second clock, what this node's own showed then, and when.
    last_known: Option<(Interval, Timestamp, Instant)>,
}

impl Witnesses {
    /// Those of a node that is its cluster's only member.
    pub fn alone() -> Witnesses {
        Witnesses { is_alone: true, ..Witnesses::default() }
    }

    /// Whether this node has ever had a time to go by, other than an unconfirmed clock of its own.
    pub fn have_told_time(&self) -> bool {
        self.is_alone || self.last_known.is_some()
    }

    /// Whether this node's `own` wall clock has gained too much on its monotonic clock since a reading
    /// that still counts. That reading is carried forward with it, in case the machine has slept.
    pub(crate) fn predate_step(&self, own: Timestamp, now: Instant) -> bool {
        let is_older =
            |it: &Reading| own + SLACK > it.own_when_asked + (now - it.asked) + DATE_MARGIN;
        // mutant: step_believed
        !self.is_alone && self.readings.iter().any(|it| it.is_fresh(now, own) && is_older(it))
    }

    /// The nodes whose readings still count.
    pub fn fresh(&self, own: Timestamp, now: Instant) -> impl Iterator<Item = NodeId> {
        self.readings.iter().filter(move |it| it.is_fresh(now, own)).map(|it| it.node)
    }

    /// Notes a reading that has just come, while this node's `own` clock shows this.
    pub fn add(&mut self, reading: Reading, own: Timestamp) {
        self.add_shared(reading, own, |it| it == reading.node);
    }

    /// The same for a clock that several nodes read. It keeps one reading.
    pub fn add_shared(
        &mut self,
        reading: Reading,
        own: Timestamp,
        reads_it: impl Fn(NodeId) -> bool,
    ) {
        let Reading { asked, answered: now, .. } = reading;
        if self.readings.iter().any(|it| reads_it(it.node) && it.asked >= asked) {
            return;
        }
        let has_waited = self.fresh(own, now).any(&reads_it);
        (self.has_waited, self.companion) = (has_waited, None);
        self.readings.retain(|it| !reads_it(it.node) && it.is_fresh(now, own));
        if self.readings.len() < MAX_WITNESSES {
            self.readings.push(reading);
        }
        self.note_time(own, now);
    }

    /// Notes that a node on this machine has answered, while every other machine is silent.
    pub fn set_companion(&mut self, reading: Reading) {
        self.companion = Some(reading);
    }

    /// Whether only nodes on this machine answer. They may be a shard's majority, which must serve.
    pub fn are_all_on_this_machine(&self) -> bool {
        // mutant: majority_on_one_machine
        self.companion.is_some()
    }

    /// Drops the readings of these nodes' clocks.
    pub fn forget(&mut self, is_forgotten: impl Fn(NodeId) -> bool) {
        self.readings.retain(|it| !is_forgotten(it.node));
    }

    /// Notes what is known of the time, for when no second clock can be read.
    pub fn note_time(&mut self, own: Timestamp, now: Instant) {
        self.last_known = self.majority(own, now).map(|time| (time, own, now)).or(self.last_known);
    }

    /// The wall time, given that this node's `own` clock shows this.
    pub fn agree(&self, own: Timestamp, now: Instant) -> Interval {
        self.majority(own, now).unwrap_or_else(|| {
            let Some((time, own_then, then)) = self.last_known else {
                return Interval { latest: own, ..Interval::exactly(Timestamp(0)) };
            };
            let mut passed = now - then;
            let has_jumped = distance(own, own_then + passed) > AGREEMENT;
            // A wall clock that is behind cannot make up for a monotonic clock that runs slow. After
            // `DISPUTE`, nobody takes the result for the time.
            if has_jumped || own_then + AGREEMENT < time.latest {
                passed += passed.min(DISPUTE) / DRIFT_DIVISOR;
            }
            // Even a wrong wall clock counts a short sleep.
            if !has_jumped {
                passed = passed.max(Duration::from_nanos(own.0.saturating_sub(own_then.0)));
            }
            // Only the latest end moves on by this node's clocks, so nothing more grows old.
            // mutant: nothing_ages_unconfirmed
            let reached = if has_jumped { Timestamp(0) } else { time.reached };
            Interval { latest: own.max(time.latest + passed), ..Interval::exactly(reached) }
        })
    }

    /// Whether some reading contradicts this node's `own` clock, and no majority shows that this date is
    /// near the truth. A slow answer leaves room for a wrong clock, so it cannot speak for that one.
    pub(crate) fn dispute_date(&self, date: Timestamp, own: Timestamp, now: Instant) -> bool {
        let others = self.counted(own, now).map(|it| it.bounds(now, own));
        let clocks = others.chain([Interval::exactly(own)]);
        let (mut count, mut not_behind, mut not_ahead, mut is_contradicted) = (0, 0, 0, false);
        for clock in clocks {
            count += 1;
            not_behind += usize::from(date <= clock.earliest + DATE_MARGIN);
            not_ahead += usize::from(clock.latest <= date + DATE_MARGIN);
            is_contradicted |= !clock.contains(own);
        }
        // mutant: slow_answer_confirms
        is_contradicted && not_behind.min(not_ahead) <= count / 2
    }

    /// The earliest time that another clock has shown since this moment.
    pub(crate) fn least_shown_after(&self, mark: Mark) -> Option<Timestamp> {
        // mutant: early_question_confirms
        let is_later = |it: &&Reading| it.stamp > mark.stamp && it.asked > mark.asked_after;
        self.readings.iter().chain(&self.companion).filter(is_later).map(|it| it.time).min()
    }

    pub(crate) fn last_shown(&self) -> Timestamp {
        self.readings.iter().map(|it| it.time).max().unwrap_or_default()
    }

    pub(crate) fn last_stamp(&self) -> Timestamp {
        self.readings.iter().chain(&self.companion).map(|it| it.stamp).max().unwrap_or_default()
    }

    fn counted(&self, own: Timestamp, now: Instant) -> impl Iterator<Item = &Reading> {
        self.readings.iter().filter(move |it| !self.is_alone && it.is_fresh(now, own))
    }

    fn clocks(&self, own: Timestamp, now: Instant) -> impl Iterator<Item = Interval> {
        let others = self.counted(own, now).map(move |it| it.carried_to(now, own));
        [Interval::exactly(own)].into_iter().chain(others)
    }

    /// From the time that a majority of the clocks have reached, to the one that a majority have not
    /// passed. It is `None` if a second clock is needed and there is none, or if two are in dispute
    /// and a third may be about to answer.
    fn majority(&self, own: Timestamp, now: Instant) -> Option<Interval> {
        let [mut reached, mut earliest, mut latest] = [[own; MAX_WITNESSES + 1]; 3];
        let mut count = 0;
        for clock in self.clocks(own, now) {
            reached[count] = clock.reached;
            (earliest[count], latest[count]) = (clock.earliest, clock.latest);
            count += 1;
        }
        for times in [&mut reached, &mut earliest, &mut latest] {
            times[..count].sort_unstable();
        }
        // mutant: earlier_of_two_clocks
        let (low, high) = ((count - 1) / 2, count / 2);
        let time =
            Interval { reached: reached[low], earliest: earliest[low], latest: latest[high] };
        let is_premature = time.width() > DISPUTE && !self.has_waited;
        ((count > 1 || self.is_alone) && !is_premature).then_some(time)
    }
}

fn distance(a: Timestamp, b: Timestamp) -> Duration {
    Duration::from_nanos(a.0.abs_diff(b.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: u64 = 365 * 86_400;
    const TRUE: u64 = 50 * YEAR;
    const WRONG: [u64; 2] = [TRUE - YEAR, TRUE + YEAR];

    fn time(seconds: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(seconds)
    }

    fn after(seconds: u64) -> Instant {
        Instant(0) + Duration::from_secs(seconds)
    }

    /// Has the other nodes say what their clocks show, once so many seconds have passed.
    fn hear(witnesses: &mut Witnesses, own: u64, others: &[u64], passed: u64) -> Interval {
        let now = after(passed);
        for (node, &other) in (1..).zip(others) {
            let (node, own, time) = (NodeId(node), time(own + passed), time(other + passed));
            witnesses.add(
                Reading { node, time, stamp: time, asked: now, own_when_asked: own, answered: now },
                own,
            );
        }
        witnesses.agree(time(own + passed), now)
    }

    fn is_true(interval: Interval, passed: u64) -> bool {
        [interval.earliest, interval.latest]
            .iter()
            .all(|&it| distance(it, time(TRUE + passed)) <= SLACK)
    }

    #[test]
    fn one_wrong_clock_is_outvoted_whoever_has_it() {
        for (wrong, count) in WRONG.into_iter().flat_map(|it| [3, 4, 5].map(|count| (it, count))) {
            for place in 0..count {
                let mut clocks = vec![TRUE; count];
                clocks[place] = wrong;
                assert!(is_true(hear(&mut Witnesses::default(), clocks[0], &clocks[1..], 0), 0));
            }
        }
    }

    /// Whichever of the two is right, and whatever this node has seen before.
    #[test]
    fn two_clocks_that_differ_leave_the_time_open_between_them() {
        for (own, other) in WRONG.into_iter().flat_map(|it| [(it, TRUE), (TRUE, it)]) {
            for agreed_before in [None, Some(own), Some(other)] {
                let mut witnesses = Witnesses::default();
                if let Some(clock) = agreed_before {
                    hear(&mut witnesses, clock, &[clock, clock], 0);
                }
                hear(&mut witnesses, own, &[other], 9);
                for passed in [10, 11] {
                    let interval = hear(&mut witnesses, own, &[other], passed);
                    assert!(Timestamp(0) < interval.earliest);
                    assert!((interval.earliest..=interval.latest).contains(&time(TRUE + passed)));
                    assert_eq!(interval.if_agreed(), None);
                }
                // It ends when the clock is put right.
                assert!(is_true(hear(&mut witnesses, TRUE, &[TRUE], 12), 12));
            }
        }
    }

    #[test]
    fn a_clock_that_has_jumped_waits_a_round_for_a_third_before_it_dates_anything() {
        let mut witnesses = Witnesses::default();
        hear(&mut witnesses, TRUE, &[TRUE, TRUE], 0);
        assert_eq!(hear(&mut witnesses, TRUE + YEAR, &[TRUE], 1).earliest, Timestamp(0));
        assert!(is_true(hear(&mut witnesses, TRUE + YEAR, &[TRUE, TRUE], 1), 1));
    }

    #[test]
    fn a_node_whose_clocks_are_behind_and_slow_keeps_the_true_time_within_its_bounds() {
        let mut witnesses = Witnesses::default();
        hear(&mut witnesses, TRUE - YEAR, &[TRUE, TRUE], 0);
        witnesses.readings.clear();
        let (passed, counted) = (Duration::from_millis(1000), Duration::from_millis(920));
        let interval = witnesses.agree(time(TRUE - YEAR) + counted, after(0) + counted);
        assert!(interval.if_agreed().is_some() && interval.latest >= time(TRUE) + passed);
    }

    #[test]
    fn a_slow_answer_does_not_side_with_a_wrong_clock_against_a_prompt_one() {
        let millis = Duration::from_millis;
        let (now, truth) = (after(0) + millis(400), time(TRUE) + millis(400));
        // This node's clock is 300 ms fast and its question was slow, or the reverse for both.
        for (own, shown) in [(700, truth), (100, time(TRUE))] {
            let (own, mut witnesses) = (time(TRUE) + millis(own), Witnesses::default());
            let reading = |node, time, asked: Instant| {
                let own_when_asked = Timestamp(own.0 - (now - asked).as_nanos() as u64);
                let node = NodeId(node);
                Reading { node, time, stamp: time, asked, own_when_asked, answered: now }
            };
            let is_believed = |witnesses: &Witnesses| {
                let agreed = witnesses.agree(own, now);
                agreed.is_precise() && !witnesses.dispute_date(agreed.latest, own, now)
            };
            witnesses.add(reading(1, truth, now), own);
            witnesses.add(reading(2, shown, after(0)), own);
            assert!(!is_believed(&witnesses));
            witnesses.add(reading(2, truth, now), own);
            assert!(is_believed(&witnesses));
        }
    }

    #[test]
    fn readings_from_before_the_machine_slept_do_not_outvote_its_clock() {
        let mut witnesses = Witnesses::default();
        hear(&mut witnesses, TRUE, &[TRUE, TRUE], 0);
        assert_eq!(hear(&mut witnesses, TRUE + 60, &[], 0).if_agreed(), None);
        assert!(is_true(hear(&mut witnesses, TRUE + 60, &[TRUE + 60], 1), 61));
    }

    #[test]
    fn a_clock_that_nobody_confirms_makes_nothing_old() {
        let mut witnesses = Witnesses::default();
        assert_eq!(hear(&mut witnesses, TRUE, &[], 0).earliest, Timestamp(0));
        hear(&mut witnesses, TRUE, &[TRUE], 0);
        let unconfirmed = Interval { latest: time(TRUE + 10), ..Interval::exactly(time(TRUE)) };
        assert_eq!(hear(&mut witnesses, TRUE, &[], 10), unconfirmed);
        assert_eq!(hear(&mut witnesses, TRUE + YEAR, &[], 10).earliest, Timestamp(0));
        let latest = hear(&mut witnesses, TRUE - YEAR, &[], 10).latest;
        assert_eq!(latest, time(TRUE + 10) + DISPUTE / DRIFT_DIVISOR);
    }

    #[test]
    fn a_node_whose_wall_clock_is_behind_counts_a_short_sleep() {
        let mut witnesses = Witnesses::default();
        hear(&mut witnesses, TRUE - YEAR, &[TRUE, TRUE], 0);
        witnesses.readings.clear();
        let slept = Duration::from_millis(400);
        assert!(witnesses.agree(time(TRUE - YEAR) + slept, after(0)).latest >= time(TRUE) + slept);
    }
}
