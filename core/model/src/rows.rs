//! What Raft replicates: an ordered map of rows, and batches of changes to it.
//!
//! A leader works out what a transaction does and logs only the resulting rows. Followers, the
//! storage engine and catch-up therefore know nothing of transactions. Row names are private to
//! their group.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Blob,
    codec::{self, Malformed},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub enum Change<'a> {
    Put {
        row: &'a [u8],
        value: &'a [u8],
    },
    /// A `Put` of a row that did not exist, so that if it is deleted before the next checkpoint
    /// the engine need hear of neither.
    Create {
        row: &'a [u8],
        value: &'a [u8],
    },
    Delete {
        row: &'a [u8],
    },
}

/// Changes that apply in order and atomically: the body of one log entry.
#[derive(Debug, Default)]
pub struct Changes(Vec<u8>);

impl Changes {
    pub fn push(&mut self, change: Change) {
        let (variant, row, value) = match change {
            Change::Put { row, value } => (0, row, Some(value)),
            Change::Create { row, value } => (1, row, Some(value)),
            Change::Delete { row } => (2, row, None),
        };
        self.0.push(variant);
        codec::put_bytes(row, &mut self.0);
        if let Some(value) = value {
            codec::put_bytes(value, &mut self.0);
        }
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Empties this batch into an allocation of just the right size.
    pub fn take(&mut self) -> Bytes {
        let encoded = Bytes::copy_from_slice(&self.0);
        self.0.clear();
        self.0.shrink_to(64 << 10);
        encoded
    }

    /// Reads back what [`Changes::take`] returned.
    pub fn decode(mut encoded: &[u8]) -> impl Iterator<Item = Result<Change<'_>, Malformed>> {
        std::iter::from_fn(move || {
            (!encoded.is_empty()).then(|| codec::take(&mut encoded).inspect_err(|_| encoded = &[]))
        })
    }
}

/// A question for the engine. It sees every change that has been reported as stored.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Query {
    /// This row, if it exists.
    Row(Blob),
    /// Every row whose name starts like this, in order.
    Prefix(Blob),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub name: Blob,
    pub value: Blob,
}
