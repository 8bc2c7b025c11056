//! A *base* is what a backup's first segments come to, as [layers](crate::layers) over each shard's pages.
//!
//! A continuous backup makes one whenever enough changes have gathered, from those changes alone, and asks
//! nothing of the shards for it. A restore begins at the last base before its moment, and replays only the rest.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyport_model::{coverage, history::Position};

use crate::{
    Done, Host, Job,
    catalog::Catalog,
    files::Shelf,
    fold::Fold,
    format::{BASES, Manifest, ShardFiles},
    layers::{Layer, Stack},
    limits::{
        bases::{SEGMENTS, SHARD_BYTES},
        replay::AT_ONCE,
    },
    order::{Ancestry, Pieces},
    replay::Source,
};

/// The contents of a base's own file.
#[derive(Default, Serialize, Deserialize)]
pub struct Base {
    /// It covers so many of the first segments.
    #[serde(deserialize_with = "crate::format::count_of_files")]
    pub(crate) segments: u64,
    /// The last position in those.
    pub(crate) last: Position,
    /// For each shard that has pages, all layers of its keys, and those of its outcomes that no earlier base has.
    pub(crate) shards: Vec<Stack>,
    /// The layers that were made for it.
    pub written: Vec<Layer>,
}

/// Among the layers that were made for a base, this says that its changes were folded [in the order of their
/// commits](crate::order). Every release of format 5 can read such a base, since the mark names no file.
const ORDERED: Layer = Layer::EMPTY;

impl Base {
    /// If not, they were folded as they are stored, which is right only for a shard that has not split.
    fn is_ordered(&self) -> bool {
        self.written.contains(&ORDERED)
    }

    /// The layers that were made for it, but for those of the shards that are not needed.
    pub fn written_for(&self, is_needed: impl Fn(usize) -> bool) -> Vec<Layer> {
        let others = self.shards.iter().enumerate().filter(|(shard, _)| !is_needed(*shard));
        let layers = others.flat_map(|(_, it)| [&it.keys, &it.early_outcomes, &it.outcomes]);
        let unneeded = std::collections::BTreeSet::from_iter(layers.flatten());
        self.written.iter().filter(|it| !unneeded.contains(it)).copied().collect()
    }
}

#[cfg(test)]
tallyport_golden::stored_types!(Base);

impl Manifest {
    /// Whether enough changes have gathered since the last base.
    pub fn needs_base(&self) -> bool {
        let (segments, bytes) = self.layout.based;
        self.changes.count() >= segments + SEGMENTS.get() as u64
            || self.changes.bytes >= bytes + (SHARD_BYTES.get() * self.shards.len()) as u64
    }
}

/// The last base, or an empty one. If the last may have changes out of order, the manifest's bases begin again.
pub(crate) fn to_build_on(host: &impl Host, manifest: &mut Manifest) -> Result<Base> {
    let shelf = Shelf { files: host.files(), id: manifest.id };
    let names = manifest.layout.bases.names_from(BASES, manifest.layout.bases.count().max(1) - 1);
    let Some(name) = names.first() else { return Ok(Base::default()) };
    let (base, _) = shelf.read::<Base>(name)?;
    // mutant: no_base_on_unordered_base
    if base.is_ordered() || !manifest.spans_split() {
        return Ok(base);
    }
    manifest.layout.bases.truncate(0);
    manifest.layout.based = (0, 0);
    Ok(Base::default())
}

/// Makes the layers of the base that follows this one and covers so many `segments`. Also returns how many
/// bytes of changes they stand for.
pub(crate) async fn make(
    host: &impl Host,
    manifest: &Manifest,
    Base { segments: first, mut last, mut shards, .. }: Base,
    segments: u64,
) -> Result<(Base, u64)> {
    let (catalog, mut ancestry) = (Catalog::new(manifest), Ancestry::of(manifest));
    shards.resize(manifest.shards.len(), Stack::default());
    let (mut pieces, mut bytes) = (vec![Pieces::default(); shards.len()], 0);
    for piece in catalog.pieces(host, first..segments).await? {
        last = piece.summary.span.map_or(last, |(_, end)| end.max(last));
        bytes += piece.extent.size();
        pieces[manifest.copied_as(piece.shard.into())].push(&piece, &mut ancestry);
    }
    let fold = async |shard: usize| {
        let stack = Stack { keys: shards[shard].keys.clone(), ..Stack::default() };
        let Some(files) = manifest.shards[shard].as_ref().filter(|_| !pieces[shard].is_empty())
        else {
            return Ok((stack, Vec::new()));
        };
        let fold =
            Fold { copied_at: files.copy.copied_at.clone(), stack, pieces: pieces[shard].clone() };
        match host.run(shard, Job::Fold(manifest.id, fold)).await? {
            Done::Folded(stack, written) => Ok((stack, written)),
            other => Err(other.unexpected()),
        }
    };
    let (shards, written): (_, Vec<_>) = host.each(shards.len(), fold).await?.into_iter().unzip();
    let written = written.into_iter().flatten().chain([ORDERED]).collect();
    Ok((Base { segments, last, shards, written }, bytes))
}

/// The source of each shard that is not left out, as of this position in the feed. No segment from `end` on
/// may have a change up to there.
pub async fn sources(
    host: &impl Host,
    catalog: &Catalog<'_>,
    last: Position,
    end: u64,
) -> Result<Vec<Source>> {
    let manifest = catalog.manifest;
    let shelf = Shelf { files: host.files(), id: manifest.id };
    let (count, mut ancestry) = (manifest.shards.len(), Ancestry::of(manifest));
    // Each shard's layers and how many segments they cover, and the outcomes of the bases that it has passed over.
    let (mut stacks, mut based) = (vec![Stack::default(); count], vec![0; count]);
    let mut passed_over = stacks.clone();
    'bases: for names in manifest.layout.bases.names(BASES).chunks(AT_ONCE) {
        for (base, _) in host.each(names.len(), async |it| shelf.read::<Base>(&names[it])).await? {
            // mutant: base_before_moment
            if base.last > last || base.segments > manifest.changes.count() {
                break 'bases;
            }
            coverage::reached("backup: a restore begins at a base");
            let is_ordered = base.is_ordered();
            for (shard, later) in (0..count).zip(base.shards) {
                passed_over[shard].extend(later);
                // mutant: split_shard_needs_ordered_base
                if is_ordered || !ancestry.shares_keys(shard as u16) {
                    stacks[shard].extend(std::mem::take(&mut passed_over[shard]));
                    based[shard] = base.segments;
                }
            }
        }
    }
    let mut pieces = vec![Pieces::default(); count];
    for first in (based.iter().copied().min().unwrap_or(0)..end).step_by(AT_ONCE) {
        let read = async |it: usize| catalog.segment(host, first + it as u64);
        let segments = host.each(AT_ONCE.min((end - first) as usize), read).await?;
        for (number, segment) in (first..).zip(segments) {
            for piece in segment.iter().filter(|it| it.summary.span.is_some_and(|it| it.0 <= last))
            {
                let shard = manifest.copied_as(piece.shard.into());
                if number >= based[shard] {
                    pieces[shard].push(piece, &mut ancestry);
                }
            }
        }
    }
    let shards = (0..).zip(&manifest.shards).zip(stacks.into_iter().zip(pieces));
    let source = |((shard, files), (stack, pieces)): ((_, &Option<ShardFiles>), _)| {
        let (pages, copied_at) =
            files.as_ref().map(|it| (it.pages.clone(), it.copy.copied_at.clone()))?;
        Some(Source { backup: manifest.id, shard, pages, copied_at, stack, pieces, last })
    };
    Ok(shards.filter_map(source).collect())
}
