//! Filling a new cluster's shards with one shard of a backup.
//!
//! Each of them logs how many of that shard's entries it has, so a job that is run again sends only the rest.

use std::collections::{BTreeMap, btree_map};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, SlotMap, codec,
    control::{ControlRequest, ControlResponse, Entry, RestorePhase},
    step::UnixMillis,
};

pub use crate::limits::fill::FILL_BYTES;
use crate::{
    Site,
    limits::fill::{FILL_ENTRIES, HELD_BYTES, HELD_ENTRIES},
    replay::{Room, Source},
    stage::report_in,
};

/// Format 4's releases sent a shard's entries in another order, and counted them under its plain number.
const SORTED_ORDER: u16 = 1 << 15;

/// The job that sends one shard's entries to the shards that own them now.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fill {
    /// The ID for which the shards have been claimed.
    pub restore: u64,
    /// How the new cluster is divided.
    pub slots: SlotMap,
    /// What to send.
    pub source: Source,
    /// About how much memory its changes may take.
    pub memory: usize,
}

/// What some [`Fill`]s have done.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Filled {
    shards: BTreeMap<u16, Given>,
    /// How many outcomes the sources have.
    pub outcomes: u64,
    /// How many entries the shards had already.
    pub skipped: u64,
}

/// What one shard should have.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Given {
    keys: u64,
    /// For each source, the place after its last entry for this shard.
    through: Vec<(u16, u64)>,
}

impl Filled {
    /// Adds the work of another job.
    pub fn add(&mut self, other: Filled) {
        for (shard, Given { keys, through }) in other.shards {
            let given = self.shards.entry(shard).or_default();
            given.keys += keys;
            given.through.extend(through);
        }
        self.outcomes += other.outcomes;
        self.skipped += other.skipped;
    }

    /// How many keys the sources have.
    pub fn keys(&self) -> u64 {
        self.shards.values().map(|it| it.keys).sum()
    }

    /// Once every source has been added, has a shard check what it was given and open.
    pub async fn finish(
        &self,
        site: &impl Site,
        (restore, shard): (u64, usize),
        retention_cutoff: UnixMillis,
    ) -> Result<()> {
        let Given { keys, through: filled } =
            self.shards.get(&(shard as u16)).cloned().unwrap_or_default();
        let phase = RestorePhase::FinishAfter { filled, keys, retention_cutoff };
        let request = ControlRequest::Restore(restore, phase);
        while !is_done(shard, site.send(shard, &request).await?)? {}
        Ok(())
    }
}

/// One of the new cluster's shards, while one source fills it.
struct Target {
    shard: usize,
    /// How many of the source's first entries it needed no more when the job began.
    had: u64,
    /// The place after the last entry that it should have by now.
    given: u64,
    keys: u64,
    batch: Batch,
}

impl Fill {
    /// The shard that gets the source's first slot.
    pub fn first_target(&self, source_slots: &SlotMap) -> usize {
        let range = source_slots.range(tallyport_model::GroupId(self.source.shard));
        range.map_or(0, |range| self.slots.owner(range.first).0.into())
    }

    pub(crate) async fn run(self, site: &impl Site) -> Result<Filled> {
        let room = Room::new(site, self.memory.min(site.sorting_memory()));
        let mut entries = self.source.read(site, &room)?;
        let (mut filled, mut targets) = (Filled::default(), BTreeMap::<u16, Target>::new());
        let (mut held, mut last_key) = ((0, 0), None::<(Blob, u16)>);
        for place in 0.. {
            let Some(entry) = entries.take()? else { break };
            let shard = match &last_key {
                Some((name, shard)) if *name == entry.name => *shard,
                _ => last_key.insert((entry.name.clone(), self.slots.owner(entry.slot()).0)).1,
            };
            let target = match targets.entry(shard) {
                btree_map::Entry::Occupied(known) => known.into_mut(),
                btree_map::Entry::Vacant(new) => new.insert(self.target(site, shard.into()).await?),
            };
            target.keys += u64::from(entry.is_key());
            filled.outcomes += u64::from(entry.is_receipt());
            // mutant: fill_skips_only_what_it_has
            if place < target.had {
                target.given = place + 1;
                filled.skipped += 1;
                continue;
            }
            let bytes = codec::encoded_size(&entry);
            held = (held.0 + 1, held.1 + bytes);
            if let Some(full) = target.batch.add(place, entry, bytes) {
                held = (held.0 - full.entries.len(), held.1 - full.bytes);
                self.send(site, target, full).await?;
            }
            if held.0 >= HELD_ENTRIES || held.1 >= HELD_BYTES {
                self.send_all(site, &mut targets).await?;
                held = (0, 0);
            }
        }
        self.send_all(site, &mut targets).await?;
        let given = |it: &Target| Given { keys: it.keys, through: vec![(self.number(), it.given)] };
        filled.shards = targets.iter().map(|(&shard, it)| (shard, given(it))).collect();
        Ok(filled)
    }

    /// What the shards call the source.
    fn number(&self) -> u16 {
        SORTED_ORDER | self.source.shard
    }

    async fn target(&self, site: &impl Site, shard: usize) -> Result<Target> {
        let question = ControlRequest::Restore(self.restore, RestorePhase::Report);
        let report = report_in(shard, site.send(shard, &question).await?)?;
        ensure!(report.id == Some(self.restore), lost_entries(shard));
        let had = match report.is_shut && report.notes.standby.is_none() {
            true => report.notes.filled.get(&self.number()).copied().unwrap_or(0),
            false => u64::MAX,
        };
        Ok(Target { shard, had, given: 0, keys: 0, batch: Batch::default() })
    }

    async fn send_all(&self, site: &impl Site, targets: &mut BTreeMap<u16, Target>) -> Result<()> {
        for target in targets.values_mut() {
            let batch = std::mem::take(&mut target.batch);
            self.send(site, target, batch).await?;
        }
        Ok(())
    }

    /// Sends a batch, in as many requests as the links between nodes need.
    async fn send(&self, site: &impl Site, target: &mut Target, batch: Batch) -> Result<()> {
        let (mut entries, mut places) = (&batch.entries[..], &batch.places[..]);
        while !entries.is_empty() {
            let (mut sent, after, source) = (0, target.given, self.number());
            let request = |limit: Option<u32>| {
                sent = limit.map_or(entries.len(), |limit| count_within(entries, limit as usize));
                let (through, entries) = (places[sent - 1] + 1, entries[..sent].to_vec());
                let phase = RestorePhase::FillAfter { source, after, through, entries };
                ControlRequest::Restore(self.restore, phase)
            };
            if is_done(target.shard, site.send_paced(target.shard, request).await?)? {
                target.given = places[sent - 1] + 1;
                (entries, places) = (&entries[sent..], &places[sent..]);
            }
        }
        Ok(())
    }
}

fn lost_entries(shard: usize) -> String {
    format!("shard {shard} has lost part of what it was given")
}

/// Whether a shard has carried out a phase, or must be told again.
fn is_done(shard: usize, response: ControlResponse) -> Result<bool> {
    match response {
        ControlResponse::Done | ControlResponse::Restored => Ok(true),
        ControlResponse::Checking => Ok(false),
        ControlResponse::Full => bail!("shard {shard}'s disks are full; free some space"),
        ControlResponse::Invalid => bail!(
            "shard {shard} was given entries that no backup has; start again from empty directories"
        ),
        ControlResponse::Restoring(_) | ControlResponse::Occupied => bail!(lost_entries(shard)),
        other => bail!("shard {shard} answered {other:?}"),
    }
}

/// How many of the first entries fit in so many bytes, but at least one.
fn count_within(entries: &[Entry], limit: usize) -> usize {
    let mut bytes = 0;
    let fitting = entries.iter().take_while(|entry| {
        bytes += codec::encoded_size(entry);
        bytes <= limit
    });
    fitting.count().max(1)
}

/// The entries for a shard's next request.
#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
    /// The place of each entry among the source's.
    places: Vec<u64>,
}

impl Batch {
    /// Returns the earlier entries if this one does not fit beside them. A node takes no order with
    /// more than [`MAX_ORDER_STRUCTURE_BYTES`](tallyport_model::control::MAX_ORDER_STRUCTURE_BYTES),
    /// unless it brings only one outcome.
    fn add(&mut self, place: u64, entry: Entry, bytes: usize) -> Option<Batch> {
        let fits = self.entries.len() < FILL_ENTRIES.get() && self.bytes + bytes <= FILL_BYTES;
        let full = (!fits && !self.entries.is_empty()).then(|| std::mem::take(self));
        self.entries.push(entry);
        self.bytes += bytes;
        self.places.push(place);
        full
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        control::{Content, MAX_ORDER_STRUCTURE_BYTES},
        request::{Outcome, Receipt},
        step::Output,
    };

    use super::*;

    #[test]
    fn a_node_takes_every_batch_however_large_its_outcomes_are() {
        let union_of = |sets| {
            let outputs = vec![Output::Fields(Default::default()); sets];
            let outcome = Outcome::Committed { outputs: outputs.into(), memo: Default::default() };
            let content = Content::Receipt(Receipt { fingerprint: 0, outcome });
            Entry { name: "id".into(), content }
        };
        let (entries, mut batch) = ([250_000, 1, 170_000, 250_000].map(union_of), Batch::default());
        let add = |it: &Entry| batch.add(0, it.clone(), codec::encoded_size(it));
        let mut sent: Vec<_> = entries.iter().filter_map(add).map(|it| it.entries).collect();
        sent.push(batch.entries);
        assert!(sent.concat() == entries);
        for order in sent.into_iter().map(RestorePhase::Fill).map(|it| codec::encode(&it)) {
            codec::decode_bounded::<RestorePhase>(&order, MAX_ORDER_STRUCTURE_BYTES).unwrap();
        }
    }
}
