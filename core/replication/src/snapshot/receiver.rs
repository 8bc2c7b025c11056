//! The follower's side of a snapshot: fetching chunks, and giving them to the engine in order.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Blob, Instant, ReplicaId, coverage,
    disk::{Applied, DiskOp, Position},
    replication::Body,
    rows::SortedRows,
};

use crate::{
    context::Context,
    limits::receiver::{MAX_INGESTING, MOST_IN_FLIGHT, PROMPT},
};

#[derive(Default)]
pub(crate) struct SnapshotReceiver {
    download: Option<Box<Download>>,
}

struct Download {
    source: ReplicaId,
    /// The term of the offer.
    term: u64,
    applied: Applied,
    /// About how large the snapshot is.
    bytes: u64,
    /// When it began, or its latest chunk arrived.
    progressed_at: Instant,
    /// The last row received.
    after: Option<Blob>,
    /// How many chunks the engine has been given.
    chunks: u64,
    /// How many of those were of abandoned snapshots.
    earlier_chunks: u64,
    /// How many chunks the engine has taken.
    ingested: u64,
    /// When each chunk that is awaited was last asked for, and how many may be.
    requested_at: VecDeque<Instant>,
    window: usize,
    /// How long to wait for a chunk before asking again. It grows with the time that chunks take,
    /// so that a slow link is not filled with copies of one.
    retry_timeout: Duration,
    /// The last chunk has arrived, and the engine is making the rows durable.
    is_installing: bool,
}

impl SnapshotReceiver {
    pub fn is_active(&self) -> bool {
        self.download.is_some()
    }

    /// The size of the snapshot that is under way. One whose source has gone holds up no other.
    pub fn bytes(&self, ctx: &Context) -> u64 {
        let is_moving = |it: &&Download| ctx.age - it.progressed_at <= ctx.tuning.catch_up_timeout;
        self.download.as_deref().filter(is_moving).map_or(0, |download| download.bytes)
    }

    /// Whether a snapshot at `position`, offered in `term`, should replace any that is under way.
    pub fn is_newer(&self, term: u64, position: Position) -> bool {
        self.download.as_ref().is_none_or(|download| {
            !download.is_installing && (term, position) > (download.term, download.applied.position)
        })
    }

    /// Deletes this replica's rows, in order to replace them with those that `source` has offered.
    pub fn begin(
        &mut self,
        ctx: &mut Context,
        source: ReplicaId,
        term: u64,
        applied: Applied,
        bytes: u64,
    ) {
        let applied = Applied { replica: ctx.replica, ..applied };
        let empty = Applied { position: Position::default(), ..applied.clone() };
        ctx.ask_disk(DiskOp::Wipe { applied: empty });
        // The engine may still hold chunks of an abandoned snapshot, so the counts carry on.
        let (chunks, ingested) =
            self.download.take().map_or((0, 0), |old| (old.chunks, old.ingested));
        self.download = Some(Box::new(Download {
            source,
            term,
            applied,
            bytes,
            progressed_at: ctx.age,
            after: None,
            chunks,
            earlier_chunks: chunks,
            ingested,
            requested_at: VecDeque::new(),
            window: 1,
            retry_timeout: Duration::ZERO,
            is_installing: false,
        }));
    }

    /// The request for one more chunk if there is room for it, or for the first again if that is late.
    pub fn poll(&mut self, ctx: &Context, has_space: bool) -> Option<(ReplicaId, Body)> {
        let download = self.download.as_mut()?;
        let least = ctx.min_election_timeout();
        // mutant: pull_backoff
        let timeout = download.retry_timeout.min(ctx.tuning.catch_up_timeout / 2).max(least);
        let has_room = download.chunks < download.ingested + MAX_INGESTING && has_space;
        if !has_room || download.is_installing {
            return None;
        }
        let waits_since = download.requested_at.front().map(|&at| at.max(download.progressed_at));
        if waits_since.is_some_and(|since| ctx.age - since >= timeout) {
            download.requested_at.clear();
            (download.window, download.retry_timeout) = (1, timeout * 2);
        }
        if download.requested_at.len() >= download.window {
            return None;
        }
        let is_ahead = !download.requested_at.is_empty();
        if is_ahead {
            coverage::reached("replication: a chunk is asked for ahead");
        }
        download.requested_at.push_back(ctx.age);
        let index = download.applied.position.index;
        Some((
            download.source,
            Body::SnapshotFetch { index, after: download.after.clone(), is_ahead },
        ))
    }

    /// Whether this is the next chunk, and has been asked for.
    pub fn expects(&self, source: ReplicaId, index: u64, after: &Option<Blob>) -> bool {
        self.download.as_ref().is_some_and(|download| {
            !download.requested_at.is_empty()
                && (source, index, after)
                    == (download.source, download.applied.position.index, &download.after)
        })
    }

    /// Gives the engine the chunk that was [expected](Self::expects), unless it is malformed.
    pub fn ingest(&mut self, ctx: &mut Context, rows: SortedRows, last: bool) {
        let download = self.download.as_mut().expect("the chunk was expected");
        let Ok(after) = rows.last_after(download.after.as_ref()) else { return };
        let took = ctx.age - download.requested_at.pop_front().expect("the chunk was expected");
        let window = if took < PROMPT { download.window + 1 } else { download.window - 1 };
        (download.after, download.window) = (after, window.clamp(1, MOST_IN_FLIGHT));
        download.retry_timeout = (download.retry_timeout * 3 / 4).max(took * 2);
        download.chunks += 1;
        download.progressed_at = ctx.age;
        download.is_installing = last;
        ctx.ask_disk(DiskOp::Ingest { chunk: download.chunks, rows });
        if last {
            download.requested_at.clear();
            let chunks = download.chunks - download.earlier_chunks;
            ctx.ask_disk(DiskOp::Install { chunks, applied: download.applied.clone() });
        }
    }

    pub fn on_ingested(&mut self, chunk: u64) {
        if let Some(download) = &mut self.download {
            download.ingested = chunk;
        }
    }

    /// Ends the download whose rows are now durable at `index`, and returns what they hold.
    pub fn on_installed(&mut self, index: u64) -> Option<Applied> {
        Some(self.download.take_if(|download| download.applied.position.index == index)?.applied)
    }
}
