//! What a coordinator keeps between the pages of the feed, so that each shard sends each record once.
//!
//! A [`Merger`] is found by the cursor with which its last page ended. It is only a cache: a consumer's
//! cursor is still all of its state, and one that finds no merger is given a new one.

mod merger;
#[cfg(test)]
mod tests;

use tallyport_model::{
    GroupId, Instant,
    control::ControlResponse,
    coverage,
    history::{Cursor, Partition},
    protocol::RequestId,
};

pub use self::merger::{Merger, Pace, first_share, prompt_round};
use crate::limits::mergers::{MAX_MERGERS, TTL};

#[derive(Default)]
pub struct Mergers {
    /// Each with the time of its last use.
    all: Vec<(Merger, Instant)>,
    /// When a page was last made.
    pub served_at: Option<Instant>,
}

impl Mergers {
    /// Takes out the merger that is at this cursor, or makes one.
    pub fn take(&mut self, cursor: Cursor, partition: Partition, shards: u16) -> Merger {
        // A merger knows nothing of a shard that a split has made since.
        // mutant: merger_knows_every_shard
        self.all.retain(|(it, _)| it.shards() == shards);
        match self.all.iter().position(|(it, _)| it.is_at(cursor, partition)) {
            Some(place) => self.all.swap_remove(place).0,
            None => Merger::new(cursor, partition, shards),
        }
    }

    /// Keeps a merger, and drops others until all of them together hold at most `room` bytes.
    pub fn keep(&mut self, merger: Merger, room: usize, now: Instant) {
        // Of two at one cursor, one could ask the shards each time and the other be given their answers.
        // mutant: one_merger_at_a_cursor
        self.all.retain(|(it, _)| !it.has_met(&merger));
        let room = room.saturating_sub(merger.memory());
        while self.all.len() >= MAX_MERGERS.get() || self.memory() > room {
            coverage::reached("feed: a merger gives way to another");
            let least = self.all.iter().enumerate().min_by_key(|(_, (it, at))| (it.window(), *at));
            let (place, _) = least.expect("some merger holds that memory");
            self.all.swap_remove(place);
        }
        self.all.push((merger, now));
    }

    /// The merger that is at this cursor, which stays where it is.
    pub fn find(
        &mut self,
        cursor: Cursor,
        partition: Partition,
        shards: u16,
    ) -> Option<&mut Merger> {
        let mut all = self.all.iter_mut().map(|(it, _)| it);
        all.find(|it| it.is_at(cursor, partition) && it.shards() == shards)
    }

    /// Takes a report for which no request waits.
    #[cold]
    pub fn receive_ahead(
        &mut self,
        shard: GroupId,
        request_id: RequestId,
        response: ControlResponse,
    ) {
        let ControlResponse::History(report) = response else { return };
        let asked = |(place, (it, _)): (usize, &(Merger, _))| {
            Some((place, it.asked_ahead(shard, request_id)?))
        };
        if let Some((place, query)) = self.all.iter().enumerate().find_map(asked) {
            coverage::reached("feed: a stream is continued between two pages");
            if self.all[place].0.receive(shard, &query, *report).is_err() {
                self.all.swap_remove(place);
            }
        }
    }

    /// The widest window for a merger that has been taken out. Its streams may hold a third more.
    pub fn share_of(&self, room: usize) -> usize {
        let busy = self.all.iter().filter(|(it, _)| it.has_grown()).count();
        (room / (busy + 1)).min(room.saturating_sub(self.memory())) / 4 * 3
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.all.iter().map(|(_, used_at)| *used_at + TTL).min()
    }

    pub fn expire(&mut self, now: Instant) {
        self.all.retain(|(_, used_at)| now < *used_at + TTL);
    }

    fn memory(&self) -> usize {
        self.all.iter().map(|(it, _)| it.memory()).sum()
    }
}
