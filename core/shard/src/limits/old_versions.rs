//! How much memory a shard's old versions may take.
//!
//! They get half of its cache. A small cache would leave so few that reads could never finish, so a
//! shard may borrow more. The node lends a fixed amount, in even parts to the shards that need it.

use tallyport_model::Instant;

use super::shared_room::Share;
use crate::{
    Tuning,
    limits::loans::{ALL_LOANS_BYTES, MAX_LOAN_BYTES},
    mvcc::cache::Cache,
};

#[derive(Default)]
pub struct OldVersions {
    loan: Option<Share>,
}

impl OldVersions {
    /// Forgets the versions that are too old, or for which there is no room.
    pub fn forget(&mut self, cache: &mut Cache, tuning: &Tuning, now: Instant) {
        let (own, borrowers) = (cache.budget / 2, &tuning.shared_room.borrowers);
        if own < MAX_LOAN_BYTES && cache.history_bytes() > own {
            self.loan.get_or_insert_with(|| borrowers.add(1).0);
        }
        let loan = MAX_LOAN_BYTES.min(ALL_LOANS_BYTES / borrowers.get().max(1));
        cache.forget(now, tuning.undo_log, own.max(loan));
        self.loan.take_if(|_| cache.history_bytes() <= own);
    }
}
