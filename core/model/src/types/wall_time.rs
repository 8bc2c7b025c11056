//! The wall time that several nodes agree on.
//!
//! **Nothing is deleted, refused for good or left out on the word of one node's wall clock.** Each
//! node keeps asking a few others for the time, and goes by what a majority of those clocks say,
//! its own among them. The result is an interval, as in Marzullo's algorithm. Its earliest end
//! decides what is old, and its latest end dates what happens now, so doubt only keeps things longer.
//!
//! This assumes that no two of those clocks are wrong within seconds of each other. A cluster of one
//! node has no second opinion, and believes its own clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Instant, NodeId, Timestamp, step::UnixMillis};

/// A node heeds the clocks of at most this many others.
pub const MAX_WITNESSES: usize = 4;
/// An answer that took longer than this says too little about the time.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// An older reading no longer counts. Nor does a node trust its monotonic clock over a longer pause.
pub(crate) const MAX_AGE: Duration = Duration::from_secs(2);
/// A reading is carried forward by the monotonic clock, which may gain or lose this fraction.
const DRIFT_DIVISOR: u32 = 10;
/// A node may read its clocks this long before it reads its sockets.
const SLACK: Duration = Duration::from_millis(10);
/// Clocks that are no further apart than this agree.
const AGREEMENT: Duration = Duration::from_millis(500);
/// Clocks that are further apart than this do not say what time it is.
pub const DISPUTE: Duration = Duration::from_secs(2);
/// What a node tells in place of a memory that has been contradicted.
pub const CONTRADICTED: Timestamp = Timestamp(0);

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
        /// The same for the time that the sender has last seen clocks agree on, carried forward.
        /// It may be [`CONTRADICTED`].
        remembered: Option<u64>,
    },
}

/// Bounds on the true wall time, in nanoseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Interval {
    /// This time has come. It is zero if nothing is known.
    pub earliest: Timestamp,
    /// No later time has come.
    pub latest: Timestamp,
}

impl Interval {
    fn exactly(time: Timestamp) -> Interval {
        Interval { earliest: time, latest: time }
    }

    fn width(self) -> Duration {
        distance(self.earliest, self.latest)
    }

    /// Whether its latest end is near enough to the truth for a restore to end by it.
    pub fn is_narrow(self) -> bool {
        self.earliest > Timestamp(0) && self.width() <= AGREEMENT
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
        now - self.answered <= MAX_AGE && jump <= AGREEMENT
    }

    /// What that clock shows now. If it may show the same as our `own`, it is taken to.
    fn carried_to(&self, now: Instant, own: Timestamp) -> Interval {
        let (least, most) = (now - self.answered, now - self.asked);
        let by_own = Duration::from_nanos(own.0.saturating_sub(self.own_when_asked.0));
        let earliest = self.time + (least - least / DRIFT_DIVISOR);
        let earliest = Timestamp(earliest.0.saturating_sub(SLACK.as_nanos() as u64).max(1));
        let latest = self.time + (by_own.max(most + most / DRIFT_DIVISOR) + SLACK);
        match (earliest..=latest).contains(&own) {
            true => Interval::exactly(own),
            false => Interval { earliest, latest },
        }
    }
}

/// What a node knows of the other nodes' clocks. At first it knows nothing.
#[derive(Debug, Clone, Default)]
pub struct Witnesses {
    /// The node is its cluster's only member.
    pub is_alone: bool,
    readings: Vec<Reading>,
    /// The last time that clocks agreed on, and when. It settles a dispute between two.
    remembered: Option<(Timestamp, Instant)>,
    /// The end of the node's last pause, across which that memory does not count. A pause cannot be
    /// told from a leap of the counter that drives both the wall clock and the monotonic one.
    resumed: Instant,
    /// Another node has remembered a different time since clocks last agreed, so one of the two
    /// monotonic clocks is wrong. That stays so although the other node forgets.
    is_contradicted: bool,
}

impl Witnesses {
    /// Those of a node that is its cluster's only member.
    pub fn alone() -> Witnesses {
        Witnesses { is_alone: true, ..Witnesses::default() }
    }

    /// The nodes whose readings still count.
    pub fn fresh(&self, own: Timestamp, now: Instant) -> impl Iterator<Item = NodeId> {
        self.readings.iter().filter(move |it| it.is_fresh(now, own)).map(|it| it.node)
    }

    /// The last time that clocks agreed on, carried forward.
    pub fn remembered(&self, now: Instant) -> Option<Timestamp> {
        let unbroken = self.remembered.filter(|&(_, then)| then >= self.resumed);
        unbroken.map(|(time, then)| time + (now - then))
    }

    /// What to tell another node of that memory, which it may take for its own.
    pub fn memory_to_tell(&self, now: Instant) -> Option<Timestamp> {
        if self.is_contradicted { Some(CONTRADICTED) } else { self.remembered(now) }
    }

    /// Whether another node's memory cannot be true if this node's is. A pause may have been a leap,
    /// so across one it is only known that at most so much time has passed.
    fn contradicts(&self, theirs: Timestamp, now: Instant) -> bool {
        let Some((time, then)) = self.remembered else { return theirs == CONTRADICTED };
        let (least, most) = (self.remembered(now).unwrap_or(time), time + (now - then));
        theirs + DISPUTE / 2 < least || most + DISPUTE / 2 < theirs
    }

    /// Notes that the node seemed to stand still until this instant.
    pub fn note_pause(&mut self, resumed: Instant) {
        self.resumed = self.resumed.max(resumed);
    }

    /// Notes a reading that has just come, while this node's `own` clock shows this.
    pub fn add(&mut self, reading: Reading, own: Timestamp) {
        let Reading { node, asked, answered: now, .. } = reading;
        if self.readings.iter().any(|it| it.node == node && it.asked >= asked) {
            return;
        }
        self.readings.retain(|it| it.node != node && it.is_fresh(now, own));
        if self.readings.len() < MAX_WITNESSES {
            self.readings.push(reading);
        }
    }

    /// Remembers the time if the clocks agree on it. Otherwise it goes by what another node
    /// `remembers` only if it has no memory of its own, since either monotonic clock may be wrong.
    pub fn remember(&mut self, own: Timestamp, remembers: Option<Timestamp>, now: Instant) {
        let agreed = self.majority(own, now).filter(|time| time.width() <= AGREEMENT);
        self.is_contradicted = agreed.is_none()
            && (self.is_contradicted || remembers.is_some_and(|it| self.contradicts(it, now)));
        let theirs = if self.is_contradicted { None } else { remembers };
        let time = agreed.map(|it| it.earliest).or(self.remembered(now)).or(theirs);
        self.remembered = time.map(|time| (time, now)).or(self.remembered);
    }

    /// The wall time, given that this node's `own` clock shows this.
    pub fn agree(&self, own: Timestamp, now: Instant) -> Interval {
        let remembered = self.remembered(now).filter(|_| !self.is_contradicted);
        let is_remembered =
            |time, within| remembered.is_some_and(|it| distance(it, time) <= within);
        match self.majority(own, now) {
            // Only two clocks can be so far apart. The one that has kept time is right.
            Some(time) if time.width() > DISPUTE => {
                let kept = |it: &Interval| is_remembered(it.earliest, DISPUTE / 2);
                self.clocks(own, now).find(kept).unwrap_or(time)
            }
            Some(time) => time,
            None if is_remembered(own, AGREEMENT) => Interval::exactly(own),
            None => {
                // A memory that is not trusted can still make a date later.
                let carried = self.remembered.map_or(own, |(time, then)| time + (now - then));
                Interval { earliest: Timestamp(0), latest: own.max(carried) }
            }
        }
    }

    fn clocks(&self, own: Timestamp, now: Instant) -> impl Iterator<Item = Interval> {
        let fresh = self.readings.iter().filter(move |it| !self.is_alone && it.is_fresh(now, own));
        [Interval::exactly(own)].into_iter().chain(fresh.map(move |it| it.carried_to(now, own)))
    }

    /// From the time that a majority of the clocks have reached, to the one that a majority have not
    /// passed. It is `None` if a second clock is needed and there is none.
    fn majority(&self, own: Timestamp, now: Instant) -> Option<Interval> {
        let (mut earliest, mut latest) = ([own; MAX_WITNESSES + 1], [own; MAX_WITNESSES + 1]);
        let mut count = 0;
        for clock in self.clocks(own, now) {
            (earliest[count], latest[count]) = (clock.earliest, clock.latest);
            count += 1;
        }
        earliest[..count].sort_unstable();
        latest[..count].sort_unstable();
        let time = Interval { earliest: earliest[(count - 1) / 2], latest: latest[count / 2] };
        (count > 1 || self.is_alone).then_some(time)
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
            witnesses
                .add(Reading { node, time, asked: now, own_when_asked: own, answered: now }, own);
            witnesses.remember(own, None, now);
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

    #[test]
    fn of_two_clocks_the_one_that_has_kept_time_is_believed() {
        for (own, other) in WRONG.into_iter().flat_map(|it| [(it, TRUE), (TRUE, it)]) {
            let mut witnesses = Witnesses::default();
            hear(&mut witnesses, TRUE, &[TRUE, TRUE], 0);
            for passed in [10, 1000] {
                assert!(is_true(hear(&mut witnesses, own, &[other], passed), passed));
            }
        }
    }

    #[test]
    fn two_clocks_that_never_agreed_leave_the_time_open_between_them() {
        for (own, other) in WRONG.into_iter().flat_map(|it| [(it, TRUE), (TRUE, it)]) {
            let interval = hear(&mut Witnesses::default(), own, &[other], 0);
            assert!(interval.earliest <= time(TRUE) && time(TRUE) <= interval.latest);
            assert_eq!(interval.if_agreed(), None);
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
    fn two_nodes_whose_monotonic_clocks_have_drifted_apart_believe_neither() {
        for error in [-60, 60] {
            let mut witnesses = Witnesses::default();
            hear(&mut witnesses, TRUE, &[TRUE], 0);
            let (own, other) = (time(TRUE + 100), time((TRUE + 100).saturating_add_signed(error)));
            let (node, now) = (NodeId(1), after(100));
            let reading =
                Reading { node, time: other, asked: now, own_when_asked: own, answered: now };
            witnesses.add(reading, own);
            witnesses.remember(own, Some(other), now);
            let interval = witnesses.agree(own, now);
            assert!(interval.earliest <= own.min(other) && own.max(other) <= interval.latest);
        }
    }

    /// One node reads another's clock and memory, and says whether it still allows for the true time.
    fn ask(asker: &mut Witnesses, clocks: [u64; 2], other: &Witnesses, passed: u64) -> bool {
        let ([own, theirs], now) = (clocks.map(|it| time(it + passed)), after(passed));
        let (node, own_when_asked) = (NodeId(1), own);
        asker.add(Reading { node, time: theirs, asked: now, own_when_asked, answered: now }, own);
        asker.remember(own, other.memory_to_tell(now), now);
        let Interval { earliest, latest } = asker.agree(own, now);
        (earliest..=latest).contains(&time(TRUE + passed))
    }

    /// Two nodes that last agreed on the time with others, each by its own clock.
    fn pair(clocks: [u64; 2]) -> [Witnesses; 2] {
        clocks.map(|clock| {
            let mut witnesses = Witnesses::default();
            hear(&mut witnesses, clock, &[clock], 0);
            witnesses
        })
    }

    #[test]
    fn a_dispute_outlasts_a_restart_of_the_node_that_is_right() {
        for wrong in WRONG {
            let [right, mut other] = pair([TRUE, wrong]);
            assert!(ask(&mut other, [wrong, TRUE], &right, 10));
            let mut right = Witnesses::default();
            assert!(ask(&mut other, [wrong, TRUE], &right, 20));
            assert!(ask(&mut right, [TRUE, wrong], &other, 20));
            assert!(ask(&mut other, [wrong, TRUE], &right, 21));
            // It ends when the clock is put right.
            ask(&mut right, [TRUE, TRUE], &other, 30);
            assert!(is_true(hear(&mut right, TRUE, &[], 40), 40));
        }
    }

    #[test]
    fn a_node_that_was_paused_takes_only_a_memory_that_the_pause_can_explain() {
        for (wrong, is_taken) in [(TRUE + 60, false), (TRUE - 200, false), (TRUE - 60, true)] {
            let [mut paused, other] = pair([TRUE, wrong]);
            paused.note_pause(after(100));
            assert_eq!(ask(&mut paused, [TRUE, wrong], &other, 100), !is_taken);
        }
    }

    #[test]
    fn a_clock_that_nobody_confirms_makes_nothing_old() {
        let mut witnesses = Witnesses::default();
        assert_eq!(hear(&mut witnesses, TRUE, &[], 0).earliest, Timestamp(0));
        hear(&mut witnesses, TRUE, &[TRUE], 0);
        assert!(is_true(hear(&mut witnesses, TRUE, &[], 10), 10));
        assert_eq!(hear(&mut witnesses, TRUE + YEAR, &[], 10).earliest, Timestamp(0));
        assert_eq!(hear(&mut witnesses, TRUE - YEAR, &[], 10).latest, time(TRUE + 10));
    }
}
