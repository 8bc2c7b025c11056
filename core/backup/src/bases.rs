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

impl Base {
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
        self.changes.count() >= segments + SEGMENTS
            || self.changes.bytes >= bytes + (SHARD_BYTES.get() * self.shards.len()) as u64
    }
}

/// Makes the layers of the next base. Also returns how many bytes of changes they stand for.
pub(crate) async fn make(host: &impl Host, manifest: &Manifest) -> Result<(Base, u64)> {
    let catalog = Catalog::new(manifest);
    let shelf = Shelf { files: host.files(), id: manifest.id };
    let names = manifest.layout.bases.names_from(BASES, manifest.layout.bases.count().max(1) - 1);
    let last = names.first().map(|name| shelf.read::<Base>(name)).transpose()?;
    let Base { segments: first, mut last, mut shards, .. } = last.unwrap_or_default().0;
    shards.resize(manifest.shards.len(), Stack::default());

    let segments = manifest.changes.count().min(first + SEGMENTS);
    let (mut pieces, mut bytes) = (vec![Vec::new(); shards.len()], 0);
    for piece in catalog.pieces(host, first..segments).await? {
        last = piece.summary.span.map_or(last, |(_, end)| end.max(last));
        bytes += piece.extent.size();
        pieces[manifest.copied_as(piece.shard.into())].push(piece.extent);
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
    Ok((Base { segments, last, shards, written: written.concat() }, bytes))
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
    let (mut stacks, mut based) = (vec![Stack::default(); manifest.shards.len()], 0);
    'bases: for names in manifest.layout.bases.names(BASES).chunks(AT_ONCE) {
        for (base, _) in host.each(names.len(), async |it| shelf.read::<Base>(&names[it])).await? {
            // mutant: base_before_moment
            if base.last > last || base.segments > manifest.changes.count() {
                break 'bases;
            }
            coverage::reached("backup: a restore begins at a base");
            based = base.segments;
            for (stack, later) in stacks.iter_mut().zip(base.shards) {
                stack.keys = later.keys;
                stack.early_outcomes.extend(later.early_outcomes);
                stack.outcomes.extend(later.outcomes);
            }
        }
    }
    let mut pieces = vec![Vec::new(); stacks.len()];
    for first in (based..end).step_by(AT_ONCE) {
        for piece in catalog.pieces(host, first..end.min(first + AT_ONCE as u64)).await? {
            if piece.summary.span.is_some_and(|(first, _)| first <= last) {
                pieces[manifest.copied_as(piece.shard.into())].push(piece.extent);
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
