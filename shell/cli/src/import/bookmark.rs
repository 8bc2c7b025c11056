//! Noticing that the cluster has been put back to older disks, and has lost part of the copy.
//!
//! A bookmark is the outcome of an ID that names no transaction. Disks that have it have all that was
//! written before it. So what is verified after a bookmark was left stands for as long as that is there.

use anyhow::{Result, ensure};
use tallyport_client::Transaction;

use super::{AGAIN, target::Target};

pub struct Bookmark {
    target: Target,
    id: Option<String>,
}

impl Bookmark {
    pub fn new(target: Target) -> Bookmark {
        Bookmark { target, id: None }
    }

    /// Leaves a new one, and only then checks the last, so that the new one stands for both.
    pub fn advance(&mut self) -> Result<()> {
        // An ID that ended in its UUID could be retired in the middle of a long import.
        let id = format!("{}-import", Transaction::near("").id());
        self.target.fence(&id)?;
        self.check()?;
        self.id = Some(id);
        Ok(())
    }

    pub fn check(&mut self) -> Result<()> {
        let Some(id) = &self.id else { return Ok(()) };
        ensure!(
            self.target.has_outcome(id)?,
            "the cluster has gone back to an earlier state, and may have lost keys that had been copied; {AGAIN}"
        );
        Ok(())
    }
}
