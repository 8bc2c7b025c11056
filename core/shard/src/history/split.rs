//! What a [split](crate::split) does with history.
//!
//! Every record stays on the shard that made it. The feed merges all shards' records, so it needs to
//! know nothing of that, and a key's history goes on in the parent where the child's ends.

use tallyport_model::{Timestamp, codec, history::Epoch};

use super::{History, Settings};
use crate::{outbox::Outbox, row_keys};

impl History {
    /// Whether a backup has a lease and no checkpoint, and so may still need pages of any slot.
    pub fn is_being_copied(&self) -> bool {
        self.settings.leases.backups().any(|backup| !self.backups.has(backup))
    }

    /// Gives the child these settings and leases, so that it records from its first commit on.
    pub fn write_child_ledger(&self, cut_at: Timestamp, ledger: &mut Outbox) {
        let copy = codec::decode(&codec::encode(&self.settings)).expect("it was just encoded");
        // The child's group counts its own terms.
        ledger.put(row_keys::HISTORY, &Settings { rebuilt_in: 0, ..copy });
        // A cursor holds the sum of all shards' epochs, to which the child adds nothing before the cut.
        ledger.put(row_keys::LATEST_EPOCH, &vec![Epoch { id: 0, through: cut_at, seals: 0 }]);
    }
}
