//! Dividing a round into jobs, and handing them out.

use anyhow::{Context, Result};
use tallyport_model::{GroupId, SlotMap, SlotRange, history::Position};

use super::{Round, Stage};
use crate::{Done, Host, Job, catalog::Catalog, limits::stage::SEGMENTS_AT_ONCE};

impl Round {
    /// Stages it on these shards of a standby that is divided so.
    pub async fn stage(
        &self,
        host: &impl Host,
        catalog: &Catalog<'_>,
        (slots, shards): (&SlotMap, &[usize]),
    ) -> Result<()> {
        let (manifest, mut numbers) = (catalog.manifest, vec![0; shards.len()]);
        let (source_slots, mut first) = (manifest.slots(), self.segments.start);
        // A shard changes only slots that it had when the backup first knew of it.
        let mut had = tallyport_model::HashMap::default();
        let mut range_of = |shard: u16| {
            let count = (manifest.shards.len() as u16).max(shard + 1);
            *had.entry(shard).or_insert_with(|| source_slots.as_of(count).range(GroupId(shard)))
        };
        loop {
            let end = self.segments.end.min(first + SEGMENTS_AT_ONCE.get() as u64);
            let mut pieces = vec![Vec::new(); slots.shard_count().into()];
            for piece in catalog.pieces(host, first..end).await? {
                let mut rest = range_of(piece.shard)
                    .filter(|_| piece.summary.passes(Position::end_of(self.from.at)));
                while let Some(range) = rest {
                    let owner = slots.owner(range.first);
                    pieces[usize::from(owner.0)].push(piece.extent.clone());
                    let next = slots.range(owner).and_then(SlotRange::end);
                    rest = next
                        .filter(|&it| range.contains(it))
                        .map(|first| SlotRange { first, ..range });
                }
            }
            let ends_round = end == self.segments.end;
            let stage = async |place: usize| {
                let (shard, number) = (shards[place], numbers[place]);
                let own = slots.range(GroupId(shard as u16)).context("there is no such shard")?;
                let (round, slots, pieces) =
                    (self.clone(), (own.first, own.last), pieces[shard].clone());
                let job = Stage { round, shard, slots, pieces, number, ends_round };
                let done = match job.pieces.is_empty() {
                    true => Done::Staged(job.run(host).await?),
                    false => host.run(shard, Job::Stage(job)).await?,
                };
                if let Done::Staged(number) = done { Ok(number) } else { Err(done.unexpected()) }
            };
            numbers = host.each(shards.len(), stage).await?;
            if ends_round {
                return Ok(());
            }
            first = end;
        }
    }
}
