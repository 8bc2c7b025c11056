//! Reading one shard of a backup as of one moment.
//!
//! The changes after the last base are folded into scratch layers, and then the pages and all layers are merged
//! as they pass. So the time is linear, and the memory does not depend on the size of anything.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Timestamp,
    codec::Malformed,
    control::{Content, Entry},
    history::Position,
    request::Receipt,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Site,
    changes::Extent,
    files::{Files, Shelf},
    format::{Series, shard_series},
    layers::{self, Folder, Layer, Stack},
    merge::{Merge, Rows},
    order::Pieces,
    roll_forward::{PageStream, RollForward},
};

/// Where one shard's entries at one moment are to be found.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Source {
    /// The backup's ID.
    pub(crate) backup: u64,
    /// A shard that has pages. It stands for those that have been split from it too.
    pub shard: u16,
    pub(crate) pages: Series,
    pub(crate) copied_at: Vec<Timestamp>,
    pub(crate) stack: Stack,
    /// The changes after those layers, of which only those up to `last` count.
    pub(crate) pieces: Pieces,
    pub(crate) last: Position,
}

/// Scratch files, and the memory that reading one shard may take besides.
pub struct Room {
    scratch: Box<dyn Files>,
    memory: usize,
}

impl Room {
    /// Half of the memory is for sorting, and half for scratch files that then need no disk.
    pub fn new(site: &impl Site, memory: usize) -> Room {
        Room { scratch: site.scratch(memory / 2), memory: memory / 2 }
    }
}

type Outcomes<'a> = Box<dyn Iterator<Item = Result<(Blob, Receipt)>> + 'a>;

/// One shard's entries: its keys in the order of their rows, each head after its fields, and then its outcomes.
///
/// That order depends only on the moment. A restore that goes on relies on it, so if it ever changes, so must
/// the numbers under which shards note [how far they have been filled](crate::fill).
pub struct Entries<'a> {
    shard: u16,
    keys: RollForward<'a>,
    /// The hashes of the IDs whose outcomes come with the changes and may be in a page too, in order.
    early_ids: Vec<u128>,
    outcomes: Outcomes<'a>,
}

impl Source {
    /// How many bytes of the backup are read for it. The few early outcomes are read twice.
    pub fn bytes(&self) -> u64 {
        let Stack { keys, early_outcomes, outcomes } = &self.stack;
        let layers = [keys, early_outcomes, early_outcomes, outcomes].into_iter().flatten();
        // Forged sizes must overflow neither this sum nor that of all shards.
        layers.map(|it| it.bytes).fold(0, u64::saturating_add).min(1 << 47)
            + self.pages.bytes
            + self.pieces.extents.iter().map(Extent::size).sum::<u64>()
    }

    /// Reads the changes after the base. The rest is read as the entries are taken.
    pub fn read<'a>(&'a self, site: &'a impl Site, room: &'a Room) -> Result<Entries<'a>> {
        let [kept, scratch] =
            [site.files(), &*room.scratch].map(|files| Shelf { files, id: self.backup });
        let mut folder = Folder::new(site, scratch, Stack::default(), room.memory);
        folder.add((kept, &self.pieces), &self.copied_at, self.last)?;
        let Folder { stack: latest, sorter, .. } = folder;
        let layers = |of: fn(&Stack) -> &Vec<Layer>| {
            let on = |shelf, stack| of(stack).iter().map(move |&layer| (shelf, layer));
            on(kept, &self.stack).chain(on(scratch, &latest)).collect::<Vec<_>>().into_iter()
        };
        let outcomes = |of| -> Outcomes<'a> {
            Box::new(layers(of).flat_map(move |(shelf, it)| layers::Reader::new(site, shelf, it)))
        };

        let early_ids = outcomes(|it| &it.early_outcomes).map(|it| Ok(xxh3_128(&it?.0)));
        let mut early_ids = early_ids.collect::<Result<Vec<_>>>()?;
        early_ids.sort_unstable();
        let outcomes =
            Box::new(outcomes(|it| &it.early_outcomes).chain(outcomes(|it| &it.outcomes)));

        let sorted = sorter.finish().flat_map(|(name, net)| net.into_rows(name)).map(Ok);
        let layers = layers(|it| &it.keys).map(|(shelf, layer)| layers::rows(site, shelf, layer));
        let changes = Merge::new(layers.chain([Box::new(sorted) as Rows]))?;
        let names = self.pages.each_name(shard_series(self.shard.into()), 0);
        let pages = names.flat_map(move |name| pages_in(site, kept, name));
        let keys = RollForward::new(Box::new(pages), &self.copied_at, changes);
        Ok(Entries { shard: self.shard, keys, early_ids, outcomes })
    }
}

/// Reads a file of [pages](crate::format::Pages), and decodes one at a time.
fn pages_in<'a>(site: &impl Site, shelf: Shelf<'a>, name: String) -> PageStream<'a> {
    let open = || {
        let file = shelf.check(&name)?;
        let mut taken = 0;
        let count: usize = file.take(&mut taken).with_context(|| shelf.damaged(&name))?;
        site.note_progress(file.size()).map(|()| (file, taken, count))
    };
    match open() {
        Ok((file, mut taken, count)) => Box::new(
            (0..count).map(move |_| file.take(&mut taken).with_context(|| shelf.damaged(&name))),
        ),
        Err(error) => Box::new([Err(error)].into_iter()),
    }
}

impl Entries<'_> {
    /// The next entry, until there are no more.
    pub fn take(&mut self) -> Result<Option<Entry>> {
        loop {
            let entry = match self.keys.next() {
                Err(error) if error.is::<Malformed>() => {
                    let shard = self.shard;
                    Err(error)
                        .context(format!("the changes of shard {shard} do not fit its pages"))?
                }
                result => result?,
            };
            let Some(entry) = entry else { break };
            let is_early = |id| self.early_ids.binary_search(&xxh3_128(id)).is_ok();
            if !entry.is_receipt() || !is_early(&entry.name) {
                return Ok(Some(entry));
            }
        }
        let entry = |(name, receipt)| Entry { name, content: Content::Receipt(receipt) };
        Ok(self.outcomes.next().transpose()?.map(entry))
    }
}
