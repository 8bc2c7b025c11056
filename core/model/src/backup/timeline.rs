//! Where a restore to a time ends, and which times it must refuse.
//!
//! A time means what it does in the feed. A restore keeps every commit before the first that is
//! later, in the feed's order. That would mislead in three cases, so such a time is refused:
//!
//! - The last commit that is kept has a doubtful date, and may have come after the time.
//! - A commit that is left out has a doubtful date, and may have come before the time.
//! - A commit that is left out has a sound date that is not after the time, and is well before that of
//!   the first to be left out. That happens when the hybrid clocks on one side of a cut have leapt.
//!
//! Each part of a commit has a date. A sound one is no later than the commit, and the anchor's is the
//! commit's own. An anchor whose date is in doubt adds a part with a sound lower bound.

use std::{collections::BTreeMap, ops::RangeInclusive};

use crate::{
    history::{ChangeRecord, Position, Transaction},
    step::UnixMillis,
};

/// Sound dates are only this exact, so commits may be out of order by as much.
const DISORDER_MILLIS: UnixMillis = 150;
/// The time of a doubtful part in a backup of format 3 or less, which did not keep its date.
pub const UNKNOWN_TIME: UnixMillis = UnixMillis::MAX;

/// A record's part as a backup keeps it. A doubtful time has its bits inverted, and so is negative.
pub(super) fn mark_doubt(record: ChangeRecord) -> Transaction {
    let time = record.part.time.max(0);
    Transaction { time: if record.is_time_in_doubt { !time } else { time }, ..record.part }
}

/// What one part of a commit, in a backup, says of when that commit happened.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dated {
    /// The commit's place in the feed.
    pub position: Position,
    /// The shard that has the part.
    pub shard: usize,
    /// The part's date. The feed shows the latest of a commit's.
    pub time: UnixMillis,
    /// Whether that date can be believed.
    pub is_sound: bool,
}

impl Dated {
    /// No date after `horizon` is believed, since the backup had ended long before it.
    pub fn of(shard: usize, part: &Transaction, horizon: UnixMillis) -> Dated {
        let time = if part.time < 0 { !part.time } else { part.time };
        let is_sound = (0..=horizon).contains(&part.time) && time != UNKNOWN_TIME;
        Dated { position: part.position, shard, time, is_sound }
    }

    /// Whether its commit surely came after this time.
    pub fn is_after(&self, until: UnixMillis) -> bool {
        self.is_sound && self.time > until
    }

    /// Whether it can count against a restore to this time that leaves it out. A date of zero is none.
    pub fn is_suspect(&self, until: UnixMillis) -> bool {
        !self.is_sound || (1..=until).contains(&self.time)
    }
}

/// Commits in the feed's order, with what is known of their dates.
pub struct Timeline(Vec<Commit>);

struct Commit {
    position: Position,
    /// It happened from this time to the next, which is the feed's.
    earliest: UnixMillis,
    latest: UnixMillis,
    /// If its date is in doubt, the earliest time that the order of its shards allows too.
    doubtful_from: Option<UnixMillis>,
}

impl Commit {
    /// Whether a restore to this time must not leave it out, if the first to be left out is dated `end`.
    fn is_due(&self, until: UnixMillis, end: UnixMillis) -> bool {
        match self.doubtful_from {
            // mutant: doubtful_commit_hidden
            Some(from) => from <= until,
            None => (1..=until).contains(&self.earliest) && self.earliest + DISORDER_MILLIS < end,
        }
    }
}

/// Why a time is refused: some commits between these two may be on either side of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Doubt {
    /// The last commit up to which a restore has nothing from after that time, if there is one.
    pub last_sure: Option<Position>,
    /// The last commit that may have come before that time.
    pub last_possible: Position,
}

impl Timeline {
    /// Takes parts in any order.
    pub fn new(mut parts: Vec<Dated>) -> Timeline {
        parts.sort_unstable();
        // A shard decides its own commits in order, so each is no earlier than those before it.
        let mut reached = BTreeMap::<usize, UnixMillis>::new();
        let commits = parts.chunk_by(|one, next| one.position == next.position).map(|parts| {
            let sound = || parts.iter().filter(|it| it.is_sound);
            let earliest = sound().map(|it| it.time).max().unwrap_or(0);
            let latest = parts.iter().map(|it| it.time).max().unwrap_or(0);
            // Any of its shards may be the anchor.
            let by_order = parts.iter().map(|it| reached.get(&it.shard).copied()).min().flatten();
            let doubtful_from = (latest > earliest).then(|| earliest.max(by_order.unwrap_or(0)));
            for part in sound() {
                let time = reached.entry(part.shard).or_default();
                *time = part.time.max(*time);
            }
            Commit { position: parts[0].position, earliest, latest, doubtful_from }
        });
        Timeline(commits.collect())
    }

    /// The first commit that a restore to this time leaves out, if it leaves any out.
    pub fn first_left_out(&self, until: UnixMillis) -> Result<Option<Position>, Doubt> {
        let end = self.0.iter().position(|it| it.earliest > until).unwrap_or(self.0.len());
        let (kept, left_out) = self.0.split_at(end);
        let hidden = left_out.iter().rfind(|it| it.is_due(until, left_out[0].earliest));
        match hidden.or(kept.last().filter(|it| it.latest > until)) {
            None => Ok(left_out.first().map(|it| it.position)),
            Some(doubtful) => Err(Doubt {
                last_sure: kept.iter().rfind(|it| it.latest <= until).map(|it| it.position),
                last_possible: doubtful.position,
            }),
        }
    }

    /// The times that [`Timeline::first_left_out`] accepts, in order.
    pub fn accepted_times(&self) -> Vec<RangeInclusive<UnixMillis>> {
        // For each place at which a restore can end, the last time that ends it there and hides nothing.
        let mut ends = vec![UnixMillis::MAX];
        let (mut doubtful, mut sound) = (UnixMillis::MAX, UnixMillis::MAX);
        for &Commit { earliest, doubtful_from, .. } in self.0.iter().rev() {
            match doubtful_from {
                Some(from) => doubtful = doubtful.min(from),
                None if earliest > 0 => sound = sound.min(earliest),
                None => {}
            }
            let is_disordered = sound < earliest - DISORDER_MILLIS;
            ends.push(doubtful.min(if is_disordered { sound } else { earliest }) - 1);
        }
        let (mut starts, mut reached) = (vec![0], 0);
        for commit in &self.0 {
            reached = commit.earliest.max(reached);
            starts.push(commit.latest.max(reached));
        }
        let ranges = starts.into_iter().zip(ends.into_iter().rev()).map(|(from, to)| from..=to);
        ranges.filter(|range| !range.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;

    fn at(timestamp: u64) -> Position {
        Position::end_of(Timestamp(timestamp))
    }

    /// Each part is a timestamp, a shard and a date, which is negative if it is in doubt.
    fn timeline(parts: &[(u64, usize, UnixMillis)]) -> Timeline {
        let dated = |&(timestamp, shard, time): &(u64, usize, UnixMillis)| Dated {
            position: at(timestamp),
            shard,
            time: time.abs(),
            is_sound: time >= 0,
        };
        Timeline::new(parts.iter().map(dated).collect())
    }

    #[test]
    fn a_doubtful_commit_refuses_only_the_times_between_its_bounds() {
        let timeline = timeline(&[(1, 0, 100), (2, 0, 300), (2, 0, -500), (3, 0, 900)]);
        assert_eq!(timeline.first_left_out(299), Ok(Some(at(2))));
        let doubt = Doubt { last_sure: Some(at(1)), last_possible: at(2) };
        assert_eq!([300, 499].map(|it| timeline.first_left_out(it)), [Err(doubt); 2]);
        assert_eq!(timeline.first_left_out(500), Ok(Some(at(3))));
    }

    #[test]
    fn a_time_is_refused_if_a_doubtful_commit_beyond_the_end_may_precede_it() {
        // The first shard's clocks leapt during a cut, so its commit follows the other's in the feed.
        let timeline = timeline(&[(1, 1, 100), (2, 1, 700), (3, 0, 200), (3, 0, -1200)]);
        assert_eq!(timeline.first_left_out(199), Ok(Some(at(2))));
        let doubt = Doubt { last_sure: Some(at(1)), last_possible: at(3) };
        assert_eq!(timeline.first_left_out(200), Err(doubt));
    }

    #[test]
    fn a_commit_with_no_lower_bound_is_no_earlier_than_the_one_before_it_on_its_shard() {
        let timeline = timeline(&[(1, 0, 400), (2, 1, 700), (3, 0, -UNKNOWN_TIME), (4, 0, 900)]);
        assert_eq!(timeline.first_left_out(399), Ok(Some(at(1))));
        assert!(timeline.first_left_out(400).is_err());
    }

    #[test]
    fn the_times_that_are_named_as_accepted_are_exactly_those_that_are() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let part = |_| (rng.u64(..6), rng.usize(..3), rng.i64(-300..900));
            let timeline = timeline(&(0..7).map(part).collect::<Vec<_>>());
            let accepted = timeline.accepted_times();
            for until in 0..1100 {
                let is_named = accepted.iter().any(|range| range.contains(&until));
                assert_eq!(is_named, timeline.first_left_out(until).is_ok(), "{until}");
            }
        }
    }
}
