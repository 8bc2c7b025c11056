//! What a session keeps of a `CHANGES` that waits, and when it asks for the next page.

use std::time::Duration;

use tallyport_model::{
    Instant,
    history::{FeedPage, HistoryRequest, Partition, Position, Start, Transaction},
    request::Request,
};

use crate::{
    api::Call,
    glob::Pattern,
    limits::history_feed::{FEW_SHARDS, LONGEST_PAUSE, PAUSE_DIVISOR, PAUSE_PER_CONSUMER},
};

/// A `CHANGES` that is unanswered.
pub struct Consumer {
    pub partition: Partition,
    pub patterns: Vec<Pattern>,
    pub pattern_bytes: usize,
    /// Set while it may ask for another page.
    pub timeout: Option<Duration>,
    /// The latest page, if one has come with nothing to show.
    pub empty_page: Option<FeedPage>,
    /// It does not pause until it has come this far.
    pub goal: Option<Position>,
    /// Whether its reply is to have a head.
    pub wants_head: bool,
    pub since: Option<Instant>,
    pub state: State,
    pub is_unblocked_with_error: bool,
}

#[derive(Clone, Copy)]
pub enum State {
    Looking,
    Behind,
    CaughtUp,
    Asleep { until: Instant },
}

impl Consumer {
    pub fn request(&self, start: Start) -> Request {
        Request::History(Box::new(HistoryRequest::Changes(start, self.partition)))
    }

    pub fn wants(&self, transaction: &Transaction) -> bool {
        let matches =
            |it: &Pattern| transaction.keys.iter().any(|changed| it.matches(&changed.key));
        transaction.is_visible() && (self.patterns.is_empty() || self.patterns.iter().any(matches))
    }

    pub fn memory(&self) -> usize {
        size_of::<Consumer>() + self.pattern_bytes
    }

    pub fn has_found_nothing(&self) -> bool {
        self.empty_page.is_some()
    }

    /// Makes its next answer its last, and says whether it would have waited.
    pub fn unblock(&mut self, with_error: bool) -> bool {
        self.is_unblocked_with_error |= with_error && self.timeout.is_some();
        self.timeout.take().is_some()
    }

    /// Asks for the next page if that is due, and otherwise returns when it will be. `consumers` are
    /// waiting on this node.
    pub fn review(
        &mut self,
        call: &mut Option<Call>,
        consumers: usize,
        now: Instant,
    ) -> Option<Instant> {
        let &FeedPage { next: cursor, shards, .. } = self.empty_page.as_ref()?;
        let least = PAUSE_PER_CONSUMER * u32::from(shards).max(FEW_SHARDS) / FEW_SHARDS;
        let waited = now - *self.since.get_or_insert(now);
        self.timeout.take_if(|timeout| *timeout <= waited);
        let left = self.timeout.map_or(Duration::ZERO, |timeout| timeout - waited);
        let pause = (waited / PAUSE_DIVISOR).min(LONGEST_PAUSE);
        let until = match self.state {
            State::Looking => return None,
            State::Behind => now,
            State::CaughtUp => now + pause.max(least * consumers as u32).min(left),
            State::Asleep { until } => until,
        };
        if now < until && !left.is_zero() {
            self.state = State::Asleep { until };
            return Some(until);
        }
        self.state = State::Looking;
        let start = if self.goal.is_some() { Start::Onward } else { Start::After };
        *call = Some(Call::Request(self.request(start(cursor))));
        None
    }
}
