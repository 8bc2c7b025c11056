//! The pieces of work that can be given to a node.
//!
//! A job may be given up at any point, and be run again elsewhere while its first try goes on. What it writes
//! counts only once the command has put it in the manifest, and what it sends to a shard may come twice.

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};

use crate::{
    Site,
    changes::Extent,
    copy::{ChangesCopied, CopyChanges, CopyPages, PagesCopied},
    files::Shelf,
    fill::{Fill, Filled},
    fold::Fold,
    layers::{Layer, Stack},
    stage::Stage,
};

/// A piece of work. A number beside it is the backup's ID.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Job {
    /// Answered with [`Done::Pages`].
    Pages(u64, CopyPages),
    /// Answered with [`Done::Changes`].
    Changes(u64, CopyChanges),
    /// Answered with [`Done::Folded`].
    Fold(u64, Fold),
    /// Answered with [`Done::Verified`].
    Verify(u64, Verify),
    /// Answered with [`Done::Filled`].
    Fill(Fill),
    /// Answered with [`Done::Staged`].
    Stage(Stage),
}

/// The job that checks every byte of some files and pieces.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Verify {
    /// The names of whole files.
    pub files: Vec<String>,
    /// Pieces of changes.
    pub pieces: Vec<Extent>,
}

/// What a job has done.
#[derive(Debug, Serialize, Deserialize)]
pub enum Done {
    /// How far the shard's copy has come.
    Pages(PagesCopied),
    /// What has been copied, and what is left.
    Changes(ChangesCopied),
    /// The shard's layers, and all that were written for them.
    Folded(Stack, Vec<Layer>),
    /// Nothing is damaged.
    Verified,
    /// What the shards should now have.
    Filled(Filled),
    /// The number of the shard's next chunk.
    Staged(u32),
}

#[cfg(test)]
tallyport_golden::sent_types!(Job, Done);

impl Job {
    /// Does it here.
    pub async fn run(self, site: &impl Site) -> Result<Done> {
        let shelf = |id| Shelf { files: site.files(), id };
        match self {
            Job::Pages(id, job) => job.run(site, shelf(id)).await.map(Done::Pages),
            Job::Changes(id, job) => job.run(site, shelf(id)).await.map(Done::Changes),
            Job::Fold(id, job) => {
                job.run(site, shelf(id)).map(|(stack, written)| Done::Folded(stack, written))
            }
            Job::Verify(id, Verify { files, pieces }) => {
                files.iter().try_for_each(|it| site.note_progress(shelf(id).check(it)?.size()))?;
                shelf(id).read_pieces(&pieces).try_for_each(|it| site.note_progress(it?.len()))?;
                Ok(Done::Verified)
            }
            Job::Fill(job) => job.run(site).await.map(Done::Filled),
            Job::Stage(job) => job.run(site).await.map(Done::Staged),
        }
    }

    /// The same job for a node, from which no data is to come back.
    pub fn for_node(&self) -> Job {
        match self.clone() {
            Job::Changes(id, job) => Job::Changes(id, CopyChanges { hands_back: false, ..job }),
            job => job,
        }
    }

    /// Makes it fit to be tried again, although an earlier try may still write its file.
    pub fn renew(&mut self, random: u64) {
        if let Job::Pages(_, job) = self {
            // mutant: job_tried_under_new_name
            job.writer = random as u32;
        }
    }
}

impl Done {
    /// The error for the answer to some other kind of job.
    pub fn unexpected(&self) -> anyhow::Error {
        anyhow!("a node has done another job than it was given; use the release that the node runs")
    }
}
