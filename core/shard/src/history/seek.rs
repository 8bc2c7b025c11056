//! Finding where a wall time is in the change log.
//!
//! Commit timestamps leap ahead of wall time at elections, and never fall back. So each page's name
//! has its wall time too, and this is a binary search over those names.

use tallyport_model::{
    Timestamp,
    codec::Malformed,
    history::{QueryResult, TimeBucket},
    rows::Range,
    step::UnixMillis,
};

use super::{
    Settings,
    pages::{self, Loaded},
};
use crate::row_keys;

/// Wall times are only nearly in order, since leaders change. So the search is for a time this much
/// earlier, and the coordinator passes over the transactions in between.
const MARGIN_MILLIS: UnixMillis = 2000;

pub struct Seek {
    time: UnixMillis,
    /// The first page that is late enough is not before `low`, and is the first from `high` on.
    low: TimeBucket,
    high: TimeBucket,
    /// Just before the earliest such page that has been seen, or else the resolved timestamp.
    start: Timestamp,
}

impl Seek {
    pub(super) fn new(time: UnixMillis, settings: &Settings, resolved: Timestamp) -> Seek {
        let time = time.saturating_sub(MARGIN_MILLIS);
        // Pages that were written before that time may have later dates.
        // mutant: seek_past_late_dates
        let ended = settings.spells_ended.iter().filter(|&&(_, by)| by < time);
        let low = ended
            .map(|(bucket, _)| bucket.next())
            .fold(TimeBucket::of(settings.kept_after), Ord::max);
        Seek { time, low, high: TimeBucket::of(resolved).next(), start: resolved }
    }

    pub fn next_range(&self) -> Option<Range> {
        let middle = || pages::pages_from(&row_keys::history_bucket(self.middle()), 1);
        (self.low < self.high).then(middle)
    }

    pub fn advance(&mut self, loaded: Loaded) -> Result<Option<Range>, Malformed> {
        match loaded
            .rows
            .first()
            .map(|page| row_keys::parse_history_page(&page.name))
            .transpose()?
        {
            Some((bucket, time)) if time < self.time => self.low = bucket.next(),
            Some((bucket, _)) => {
                (self.high, self.start) = (self.middle(), self.start.min(bucket.before()));
            }
            None => self.high = self.middle(),
        }
        Ok(self.next_range())
    }

    pub fn finish(self) -> QueryResult {
        QueryResult::Start(self.start)
    }

    fn middle(&self) -> TimeBucket {
        TimeBucket(self.low.0.midpoint(self.high.0))
    }
}
