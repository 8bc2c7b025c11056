//! How a leader comes to keep a commit.

use tallyport_model::{Instant, Slot, protocol::Attempt, stored::StoredCommit};

use super::size;
use crate::{Leader, limits::kept_commits::MAX_BYTES, row_keys};

impl Leader {
    /// Moves a participant's commit from its record to a row. If the batch has no room, the record's
    /// next `Resolve` brings the request again.
    pub(crate) fn keep_commit(&mut self, attempt: Attempt, participant: Slot, now: Instant) {
        let owed = self.txn_records.record(attempt).map(|(record, _)| record);
        let owed = owed.filter(|it| it.unresolved.contains(&participant) && !self.batch_is_full());
        let Some(commit) = owed.and_then(|record| record.commit_for(participant)) else { return };
        let kept = &mut self.kept_commits;
        if kept.bytes + size(&commit) <= MAX_BYTES
            && !kept.commits.contains_key(&(attempt, participant))
        {
            self.outbox
                .put(&row_keys::kept_commit(attempt, participant), &StoredCommit::from(&commit));
            kept.insert(attempt, participant, commit, now);
        }
        self.txn_records.acknowledge(attempt, participant, &mut self.outbox);
    }
}
