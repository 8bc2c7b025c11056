//! Fetching a large page of history in pieces, over as many requests as it takes.
//!
//! A page can miss its request's deadline because its link is slow, or because its turn came late.
//! It would then do so every time, and cross the link in vain. So for a while after one has, large
//! pages are asked for in pieces, which are kept for the next request. They are of one page at a
//! time, since a coordinator has memory for only one.
//!
//! An ordinary page may miss its deadline too. The feed's are then made smaller, and smaller results
//! go in pieces. If the cause was a dead leader, a few prompt pages undo that.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    GroupId, Instant, coverage,
    history::{HistoryRequest, Piece, PieceRequest, Position, QueryResult, ShardQuery},
};

use crate::limits::download::{
    CLAIM_TTL, FIRST_ROUND_BYTES, LEAST_BYTES, MAX_HALVINGS, MAX_ROUND_BYTES, MAX_WHOLE_HALVINGS,
    ROUND_TIME, SLOW_TTL, WHOLE_BYTES,
};

pub type Queries = BTreeMap<GroupId, ShardQuery>;

/// What a coordinator has of the page that it is fetching in pieces.
#[derive(Default)]
pub struct Download {
    slow: Option<Slow>,
    /// How many requests have met a piece.
    fetches: u64,
    /// How many times ordinary pages are halved, and until when.
    halvings: Option<(u32, Instant)>,
}

struct Slow {
    until: Instant,
    round_bytes: usize,
    /// The request whose page it is.
    owner: Option<HistoryRequest>,
    /// Until when no other page may take its place.
    claimed_until: Instant,
    /// By shard, by where the scan began, and by length and digest.
    results: BTreeMap<(GroupId, Position, (u32, u128)), Partial>,
}

struct Partial {
    query: ShardQuery,
    bytes: Vec<u8>,
    /// The numbers of the first and the last request that met it.
    begun_by: u64,
    met_by: u64,
}

/// One request's part in a download.
pub struct Fetch {
    request: HistoryRequest,
    /// It is given one when it meets its first piece.
    number: Option<u64>,
    /// Where the next piece begins, for each shard whose result is not yet whole.
    pub unfinished: BTreeMap<GroupId, u32>,
    /// When the round in flight began, and how many shards it asks for further pieces.
    round: (Instant, usize),
    /// When nearly all of them had answered.
    nearly_all_at: Option<Instant>,
    /// How many bytes it has brought.
    round_bytes: usize,
    /// How long a round takes that brings next to nothing. Every round repeats the shards' scans.
    scan_time: Option<Duration>,
    has_progressed: bool,
    /// Whether a large reply has come whole, which the next request would have to fetch again.
    pub has_fetched_much: bool,
}

/// What became of a piece.
pub enum Arrival {
    Whole(QueryResult),
    Unfinished,
    /// Another page has the room.
    Refused,
}

impl Fetch {
    pub fn new(request: HistoryRequest) -> Fetch {
        let (number, unfinished, round, round_bytes, scan_time, has_progressed, has_fetched_much) =
            Default::default();
        Fetch {
            request,
            number,
            unfinished,
            round,
            nearly_all_at: None,
            round_bytes,
            scan_time,
            has_progressed,
            has_fetched_much,
        }
    }

    pub fn begin_round(&mut self, now: Instant) {
        (self.round, self.round_bytes) = ((now, self.unfinished.len()), 0);
        self.nearly_all_at = None;
    }

    pub fn note_nearly_all(&mut self, now: Instant) {
        self.nearly_all_at.get_or_insert(now);
    }

    /// How long the round took, but for its last few shards.
    pub fn round_time(&self, now: Instant) -> Duration {
        self.nearly_all_at.unwrap_or(now) - self.round.0
    }

    /// Whether it is asking for further pieces.
    pub fn is_under_way(&self) -> bool {
        !self.unfinished.is_empty()
    }
}

impl Download {
    pub fn deadline(&self) -> Option<Instant> {
        self.slow.iter().map(|slow| slow.until).chain(self.halvings.map(|(_, until)| until)).min()
    }

    pub fn expire(&mut self, now: Instant) {
        self.slow.take_if(|slow| slow.until <= now);
        self.halvings.take_if(|(_, until)| *until <= now);
    }

    /// Whether a page has lately missed its deadline.
    pub fn is_slow(&self) -> bool {
        self.halvings.is_some() || self.slow.as_ref().is_some_and(|it| !it.results.is_empty())
    }

    pub fn halvings(&self) -> u32 {
        self.halvings.map_or(0, |(count, _)| count)
    }

    /// A request ends without a reply that would have come whole. One that was refused has not waited for it.
    pub fn note_missed_whole(&mut self, fetch: &Fetch, now: Instant) {
        if fetch.has_fetched_much || now - fetch.round.0 >= ROUND_TIME {
            self.halvings = Some(((self.halvings() + 2).min(MAX_HALVINGS), now + SLOW_TTL));
        }
    }

    /// A page of the feed has come promptly, and was about as large as it might be.
    pub fn note_prompt_page(&mut self) {
        self.halvings =
            self.halvings.filter(|it| it.0 > 1).map(|(count, until)| (count - 1, until));
    }

    /// A request that had asked for a large page ends without it. If pieces get nowhere either, they
    /// are given up in time, since each costs its shard a scan.
    pub fn note_missed(&mut self, fetch: &Fetch, awaits_reply: bool, now: Instant) {
        let Some(slow) = &mut self.slow else {
            coverage::reached("history: large pages begin to go in pieces");
            let (until, round_bytes) = (now + SLOW_TTL, FIRST_ROUND_BYTES.get());
            let (owner, claimed_until, results) = Default::default();
            return self.slow = Some(Slow { until, round_bytes, owner, claimed_until, results });
        };
        if fetch.has_progressed {
            slow.until = now + SLOW_TTL;
        }
        if awaits_reply && fetch.is_under_way() {
            slow.round_bytes = (slow.round_bytes / 4).max(LEAST_BYTES.get());
        } else if awaits_reply || fetch.has_fetched_much {
            self.note_missed_whole(fetch, now);
        }
    }

    /// A request has been answered or needs a lost shard, so another page may have the room.
    pub fn give_way(&mut self, fetch: &Fetch, now: Instant) {
        if let Some(slow) =
            self.slow.as_mut().filter(|it| it.owner.as_ref() == Some(&fetch.request))
        {
            slow.claimed_until = now;
        }
    }

    /// A request whose turn has come late has no time for first pieces. It asks for the next ones at once.
    pub fn resume(&self, fetch: &mut Fetch, queries: &Queries) {
        for (&(shard, _, (total, _)), partial) in self.slow.iter().flat_map(|it| &it.results) {
            let from = partial.bytes.len() as u32;
            if from < total && queries.get(&shard) == Some(&partial.query) {
                fetch.unfinished.insert(shard, from);
            }
        }
    }

    /// What to ask one of so many shards for, unless pages go whole. Its first piece is small, since
    /// it may only show that the rest is here already.
    pub fn request(&self, fetch: &Fetch, shard: GroupId, shards: usize) -> Option<PieceRequest> {
        let share =
            |bytes: usize, among: usize| (bytes / among.max(1)).max(LEAST_BYTES.get()) as u32;
        let round_bytes = self.slow.as_ref()?.round_bytes;
        let whole_bytes = WHOLE_BYTES.get() >> self.halvings().min(MAX_WHOLE_HALVINGS);
        let (from, length) = match fetch.unfinished.get(&shard) {
            Some(&from) => (from, share(round_bytes, fetch.round.1)),
            None => (0, LEAST_BYTES.get() as u32),
        };
        Some(PieceRequest { whole_up_to: share(whole_bytes, shards), from, length })
    }

    /// Takes a piece of the result of this shard's scan.
    pub fn add(
        &mut self,
        fetch: &mut Fetch,
        (shard, query): (GroupId, &ShardQuery),
        piece: &Piece,
        now: Instant,
    ) -> Arrival {
        let &ShardQuery::Scan { after, .. } = query else { return Arrival::Refused };
        let (key, total) = ((shard, after, piece.whole), piece.whole.0 as usize);
        let Some(slow) = &mut self.slow else { return Arrival::Refused };
        let number = *fetch.number.get_or_insert_with(|| {
            self.fetches += 1;
            self.fetches
        });
        if !slow.results.contains_key(&key) {
            if slow.owner.as_ref() != Some(&fetch.request) {
                if now < slow.claimed_until {
                    return Arrival::Refused;
                }
                (slow.owner, slow.claimed_until) = (Some(fetch.request.clone()), now + CLAIM_TTL);
            } else if slow.results.values().any(|it| it.met_by < number) {
                // Its page has changed. If it kept doing so, it would never end and never give way.
                slow.claimed_until = now;
            }
            // A request meets the results of its page in order, so those that it has not met are of another.
            slow.results.retain(|_, it| it.met_by >= number);
        }
        let new = || Partial {
            query: query.clone(),
            bytes: Vec::with_capacity(total),
            begun_by: number,
            met_by: number,
        };
        let partial = slow.results.entry(key).or_insert_with(new);
        partial.met_by = partial.met_by.max(number);
        partial.query.clone_from(query);
        if piece.from as usize == partial.bytes.len() {
            partial.bytes.extend_from_slice(&piece.bytes);
            fetch.round_bytes += piece.bytes.len();
            fetch.has_progressed |= piece.from > 0;
            // A page whose records differ for every request would never end, and never give way.
            if partial.begun_by < number {
                slow.claimed_until = now + CLAIM_TTL;
            }
        }
        if partial.bytes.len() < total {
            fetch.unfinished.insert(shard, partial.bytes.len() as u32);
            return Arrival::Unfinished;
        }
        coverage::reached("history: a result is joined from its pieces");
        piece.join(&partial.bytes).map_or(Arrival::Refused, Arrival::Whole)
    }

    /// Every shard has answered a round. The next is sized by how long this one took.
    pub fn end_round(&mut self, fetch: &mut Fetch, now: Instant) {
        let (Some(slow), (began, shards)) = (&mut self.slow, fetch.round) else { return };
        if shards == 0 {
            return fetch.scan_time = Some(now - began);
        }
        let on_link =
            (now - began).saturating_sub(fetch.scan_time.unwrap_or_default()).max(ROUND_TIME / 4);
        let fitting = fetch.round_bytes as f64 * ROUND_TIME.div_duration_f64(on_link);
        // The last piece of a result may be short, and then shows only that the link is no slower.
        // So does a round whose scans may have taken most of its time.
        let is_no_slower = on_link < ROUND_TIME || fetch.scan_time.is_none();
        let least = if is_no_slower { slow.round_bytes } else { slow.round_bytes / 4 };
        slow.round_bytes = (fitting as usize).max(least).clamp(LEAST_BYTES.get(), MAX_ROUND_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Blob, history::Selection};

    use super::*;

    #[test]
    fn only_the_latest_version_of_a_page_is_kept() {
        let (mut download, now) = (Download::default(), Instant::default());
        download.note_missed(&Fetch::new(HistoryRequest::Status), true, now);
        let (after, selection) = (Position::default(), Selection::Only(Vec::new()));
        let query = ShardQuery::Scan { after, selection, max_bytes: 0 };
        for digest in 0..10 {
            let mut fetch = Fetch::new(HistoryRequest::Status);
            for shard in [0, 1].map(GroupId) {
                let (bytes, through) = (Blob::new(b"some"), Position::default());
                let piece = Piece { whole: (1 << 20, digest), from: 0, bytes, through };
                download.add(&mut fetch, (shard, &query), &piece, now);
            }
        }
        assert_eq!(download.slow.unwrap().results.len(), 2);
    }
}
