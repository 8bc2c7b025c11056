//! Dividing a round into jobs, and handing them out.

use anyhow::{Context, Result};
use tallyport_model::{GroupId, SlotMap, SlotRange, history::Position};

use super::{Round, Stage};
use crate::{
    Done, Host, Job,
    catalog::Catalog,
    limits::stage::SEGMENTS_AT_ONCE,
    order::{Ancestry, Pieces},
};

impl Round {
    /// Stages it on these shards of a standby that is divided so.
    pub async fn stage(
        &self,
        host: &impl Host,
        catalog: &Catalog<'_>,
        (slots, shards): (&SlotMap, &[usize]),
    ) -> Result<()> {
        let (mut ancestry, mut numbers) = (Ancestry::of(catalog.manifest), vec![0; shards.len()]);
        let mut first = self.segments.start;
        for end in catalog.stops(host, self.segments.clone(), SEGMENTS_AT_ONCE.get()).await? {
            let mut pieces = vec![Pieces::default(); slots.shard_count().into()];
            for piece in catalog.pieces(host, first..end).await? {
                let mut rest = ancestry
                    .slots_of(piece.shard)
                    .filter(|_| piece.summary.passes(Position::end_of(self.from.at)));
                while let Some(range) = rest {
                    let owner = slots.owner(range.first);
                    pieces[usize::from(owner.0)].push(&piece, &mut ancestry);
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
            first = end;
        }
        Ok(())
    }
}
