//! The jobs that copy a shard's pages and its changes. Each writes at most one file.

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Timestamp,
    backup::{ExcludedShards, Export, LogGap, ShardCopy, changes_request},
    codec,
    control::{ControlRequest, ControlResponse},
    history::{Epoch, Position},
};

use crate::{
    Site,
    changes::{Loose, Piece},
    files::Shelf,
    format::{ShardFiles, shard_series},
    limits::files::FILE_BYTES,
};

/// The job that copies a shard's next [pages](crate::format::Pages).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CopyPages {
    pub shard: usize,
    pub excluded: ExcludedShards,
    /// What has been copied so far.
    pub files: ShardFiles,
    /// The number in the name of the file. No other try of the job may have it.
    pub writer: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PagesCopied {
    pub files: ShardFiles,
    /// The only number under which no late try can write the shard's next file.
    pub writer: u32,
    pub seals: Vec<Epoch>,
}

/// The job that copies the next changes of some shards.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CopyChanges {
    /// Each with its copy, and the position after which the backup lacks its changes.
    pub shards: Vec<(usize, ShardCopy, Position)>,
    pub last: Timestamp,
    pub excluded: ExcludedShards,
    /// Whether to return changes that do not fill a pack, so that they can share one with those of other jobs.
    pub hands_back: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ChangesCopied {
    /// The shards that have more to copy.
    pub rest: Vec<(usize, ShardCopy, Position)>,
    pub seals: Vec<(usize, Epoch)>,
    pub pieces: Vec<Piece>,
    pub loose: Vec<Loose>,
}

impl CopyPages {
    pub fn request(&self, backup: u64) -> Option<ControlRequest> {
        let (bookmark, excluded) = (self.files.copy.bookmark()?, self.excluded.clone());
        Some(ControlRequest::Export(Export { backup, bookmark, excluded }))
    }

    /// It ends early, perhaps with no page, if the shard has no snapshot for it just now.
    pub async fn run(mut self, site: &impl Site, shelf: Shelf<'_>) -> Result<PagesCopied> {
        // Small entries take many times more memory than their bytes do, so each page is encoded as it comes.
        let (shard, mut pages, mut seals) = (self.shard, Vec::new(), Vec::new());
        let (mut bytes, mut has_new_pin) = (0, false);
        while let Some(request) = self.request(shelf.id).filter(|_| bytes < FILE_BYTES.get()) {
            let page = match site.fetch(shard, request).await? {
                ControlResponse::Page(page) => page,
                ControlResponse::Done if !std::mem::replace(&mut has_new_pin, true) => continue,
                ControlResponse::Done | ControlResponse::Lost | ControlResponse::Full => break,
                ControlResponse::Occupied => bail!("the cluster is being restored"),
                other => return Err(unexpected(shard, other)),
            };
            ensure!(page.at >= self.files.copy.start, explain(shard, LogGap::Rebuilt));
            seals.push(page.seal);
            self.files.copy.add_page(&page);
            let size = codec::encoded_size(&page.entries);
            site.note_progress(size)?;
            bytes += size;
            pages.push(codec::encode(&(page.at, page.entries)).into_boxed_slice());
        }
        if !pages.is_empty() {
            let name = self.files.pages.push(&shard_series(shard), self.writer);
            pages.insert(0, codec::encode(&pages.len()).into());
            let body = std::mem::take(&mut pages).concat();
            self.files.pages.bytes += shelf.write_body(&name, &body)?;
        }
        Ok(PagesCopied { files: self.files, writer: self.writer, seals })
    }
}

impl CopyChanges {
    pub async fn run(mut self, site: &impl Site, shelf: Shelf<'_>) -> Result<ChangesCopied> {
        let (mut done, mut bytes) = (ChangesCopied::default(), 0);
        while let Some((shard, copy, after)) = self.shards.last_mut() {
            let shard = *shard;
            if *after >= Position::end_of(self.last) {
                self.shards.pop();
                continue;
            }
            if bytes >= FILE_BYTES.get() {
                break;
            }
            let request = changes_request(*after, self.last, self.excluded.clone());
            let report = match site.fetch(shard, request).await? {
                ControlResponse::History(report) => *report,
                ControlResponse::Lost => return Err(explain(shard, LogGap::Rebuilt)),
                other => return Err(unexpected(shard, other)),
            };
            done.seals.extend(report.epochs.iter().map(|&seal| (shard, seal)));
            let changes;
            (changes, *after) =
                copy.changes_in(report, *after).map_err(|gap| explain(shard, gap))?;
            if !changes.is_empty() {
                let piece = Loose::new(shard, &changes);
                site.note_progress(piece.size())?;
                bytes += piece.size();
                done.loose.push(piece);
            }
        }
        if bytes >= FILE_BYTES.get() || !self.hands_back {
            done.pieces = shelf.write_pack(site.random(), std::mem::take(&mut done.loose))?;
        }
        Ok(ChangesCopied { rest: self.shards, ..done })
    }
}

pub fn explain(shard: usize, gap: LogGap) -> anyhow::Error {
    let cause = match gap {
        LogGap::Truncated => "no longer has the changes that the backup lacks",
        LogGap::Rebuilt => "was recovered or put back to older disks, and may have lost changes",
    };
    anyhow!("shard {shard} {cause}; keep this backup if it was finished, and give --to a new one")
}

pub fn unexpected(shard: usize, response: ControlResponse) -> anyhow::Error {
    anyhow!("shard {shard} answered {response:?}; use the release that the node runs")
}
