//! Staging a round of changes on a standby's shards. [`tallyport_model::backup::standby`] explains the protocol.

mod dealing;

use std::{mem, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Slot, SlotRange,
    backup::standby::{
        self, Chunk, Item, Mark, PROMOTION, RestoreReport, StandbyOrder, StandbyState,
    },
    codec,
    control::{Content, ControlRequest, ControlResponse, Entry, RestorePhase},
};

use crate::{Site, files::Shelf, limits::stage::MEMORY, net::Age, order::Pieces, sorter::Sorter};

/// What a command says when a recovery has taken back something that a shard had acknowledged.
pub const LOST_LOG: &str = "a shard has lost part of its log; run the command again";

/// Another command has taken the standby over.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Fenced {
    /// That command was `promote`.
    #[error("the standby has been promoted")]
    ByPromotion,
    /// It follows a backup too.
    #[error("another run of the command has taken the standby over")]
    ByFollower,
}

/// A shard has no room for a chunk. The same round may be staged again.
#[derive(Debug, thiserror::Error)]
#[error("shard {0}'s disks are full; free some space")]
pub struct DisksFull(usize);

/// The report with which a shard answers.
pub fn report_in(shard: usize, response: ControlResponse) -> Result<RestoreReport> {
    match response {
        ControlResponse::Restoring(report) => Ok(*report),
        ControlResponse::Invalid => bail!(
            "shard {shard} was given changes that do not fit its keys; restore the backup into a \
             new cluster"
        ),
        other => bail!("shard {shard} answered {other:?}; use the release that the node runs"),
    }
}

/// Who gives a standby orders.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Follower {
    /// The ID of the restore that filled the standby.
    pub id: u64,
    /// See [`StandbyState::epoch`].
    pub epoch: u64,
}

impl Follower {
    /// The request that carries an order.
    pub fn request(self, order: StandbyOrder) -> ControlRequest {
        ControlRequest::Restore(self.id, RestorePhase::Standby(order))
    }

    /// A shard's state, unless that is no longer this follower's to change.
    pub fn state_in(self, report: &RestoreReport) -> Result<StandbyState> {
        let state =
            report.notes.standby.filter(|_| report.id == Some(self.id)).context(LOST_LOG)?;
        ensure!(state.epoch >= self.epoch, LOST_LOG);
        match state.epoch {
            epoch if epoch == self.epoch => Ok(state),
            PROMOTION => bail!(Fenced::ByPromotion),
            _ => bail!(Fenced::ByFollower),
        }
    }
}

/// The changes between two checkpoints.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Round {
    /// Who stages them.
    pub follower: Follower,
    /// The checkpoint that they follow.
    pub from: Mark,
    /// The checkpoint that they lead to.
    pub to: Mark,
    /// The backup's segments that can have any of them.
    pub segments: Range<u64>,
}

/// The job that stages some of a round on one shard. It makes the same chunks wherever it runs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stage {
    round: Round,
    shard: usize,
    slots: (Slot, Slot),
    pieces: Pieces,
    /// The number of the next chunk.
    number: u32,
    ends_round: bool,
}

impl Stage {
    /// Returns the number of the next chunk.
    pub(crate) async fn run(mut self, site: &impl Site) -> Result<u32> {
        let (Round { from, to, .. }, pieces) = (self.round.clone(), mem::take(&mut self.pieces));
        let own = SlotRange { first: self.slots.0, last: self.slots.1 };
        let (mut sorter, mut outcomes, mut outcome_bytes) = (Sorter::default(), Vec::new(), 0);
        let mut in_order = pieces.read(Shelf { files: site.files(), id: to.backup });
        for _ in &pieces.extents {
            if sorter.is_full(MEMORY.get()) || outcome_bytes >= MEMORY.get() / 2 {
                self.send(site, (mem::take(&mut sorter), mem::take(&mut outcomes)), false).await?;
                outcome_bytes = 0;
            }
            let size = in_order.visit_next(|part| {
                // mutant: standby_takes_each_change_once
                if part.position.at <= from.at || part.position.at > to.at {
                    return Ok(());
                }
                let keys = part.keys.iter().filter(|(key, _)| own.contains(Slot::of(key)));
                keys.for_each(|&key| sorter.add(key, Age::of(part.position.at, &[])));
                if let Some(outcome) = part.outcome {
                    let (name, receipt) = codec::decode(outcome)?;
                    let entry = Entry { name, content: Content::Receipt(receipt) };
                    outcome_bytes += outcome.len();
                    outcomes.extend(own.contains(entry.slot()).then_some(Item::Outcome(entry)));
                }
                Ok(())
            })?;
            site.note_progress(size.unwrap_or(0))?;
        }
        self.send(site, (sorter, outcomes), self.ends_round).await?;
        Ok(self.number)
    }

    async fn send(
        &mut self,
        site: &impl Site,
        (sorter, outcomes): (Sorter, Vec<Item>),
        ends_round: bool,
    ) -> Result<()> {
        // Patches take many times the sorter's memory, so only a few are made at a time.
        let (mut items, mut keys) = (Vec::new(), sorter.finish().peekable());
        loop {
            for (name, net) in keys.by_ref().take(crate::limits::stage::KEYS_AT_ONCE.get()) {
                let patches = net.into_patches(name.key);
                let patches = patches.context("the backup's changes do not fit together")?;
                items.extend(patches.into_iter().map(Item::Patch));
            }
            if keys.peek().is_none() {
                break;
            }
            let mut chunks = standby::divide(items);
            items = chunks.pop().unwrap_or_default();
            self.send_chunks(site, chunks, false).await?;
        }
        let mut chunks = standby::divide(items.into_iter().chain(outcomes));
        chunks.resize(chunks.len().max(ends_round.into()), Vec::new());
        self.send_chunks(site, chunks, ends_round).await
    }

    async fn send_chunks(
        &mut self,
        site: &impl Site,
        chunks: Vec<Vec<Item>>,
        ends_round: bool,
    ) -> Result<()> {
        let (Round { follower, from, to, .. }, shard) = (self.round.clone(), self.shard);
        let end = self.number.checked_add(chunks.len() as u32).context("it has too many chunks")?;
        for (number, items) in (self.number..end).zip(chunks) {
            let is_last = ends_round && number + 1 == end;
            let header =
                Chunk { epoch: follower.epoch, from, to, number, is_last, items: Vec::new() };
            let request = follower.request(StandbyOrder::Stage(Chunk { items, ..header }.into()));
            let response = site.send(shard, &request).await?;
            ensure!(response != ControlResponse::Full, DisksFull(shard));
            ensure!(
                follower.state_in(&report_in(shard, response)?)?.has(&header),
                "shard {shard} has lost part of its log; run the command again"
            );
        }
        self.number = end;
        Ok(())
    }
}
