//! Judging each intent and record of a log by what the rebuilt shards still have.

use std::hash::BuildHasher;

use tallyport_model::{
    GroupId, HashMap, HashSet, Timestamp,
    codec::Malformed,
    protocol::{Attempt, Commit, Relay},
    quorum_recovery::{
        AttemptState, AuditRequest, Finding, PartState, RevivedIntent, TxnOutcome, TxnSummary,
    },
};

use super::{
    Intent, LogScan, Written, abridge, as_clause, bare_finding, decode_page, may_revive, show,
};
use crate::{limits::loss_scan::MAX_FINDINGS, row_keys::Space, txn::records::Record};

impl LogScan {
    /// An intent that this shard still holds will follow whatever its anchor says afterwards.
    pub(super) fn examine_open(
        &mut self,
        attempt: Attempt,
        intent: &Intent,
        request: &AuditRequest,
    ) {
        let is_rebuilt = |shard: &GroupId| request.rebuilt.contains_key(shard);
        let fate = match request.rebuilt.get(&intent.anchor) {
            // The anchor's own audit says what becomes of an intent on a rebuilt shard.
            None if is_rebuilt(&self.shard) => None,
            None => return,
            Some(anchor) => match anchor.as_ref().and_then(|it| it.attempts.get(&attempt)) {
                Some(AttemptState::Committed) => Some(TxnOutcome::Completed),
                Some(
                    AttemptState::Refused | AttemptState::Ended | AttemptState::Dropped { .. },
                ) => return,
                Some(AttemptState::Prepared { .. }) | None => Some(TxnOutcome::InDoubt),
            },
        };
        let rebuilt = [intent.anchor, self.shard].into_iter().filter(is_rebuilt).collect();
        let finding = intent.describe(attempt, rebuilt, PartState::Pending);
        // If the attempt has committed, then an anchor that has lost nothing of it has its own part.
        let has_lost_nothing = |anchor: &Option<TxnSummary>| {
            // mutant: recover_forgetful_anchor
            anchor.as_ref().is_some_and(|it| attempt.start_ts < it.gc_threshold)
        };
        if fate != Some(TxnOutcome::Completed) && self.findings.len() < MAX_FINDINGS {
            if is_rebuilt(&self.shard)
                && request.rebuilt.get(&intent.anchor).is_none_or(has_lost_nothing)
            {
                let revived = RevivedIntent { attempt, participant: intent.participant };
                self.audit.revived.push((revived, intent.coordinator));
            } else {
                // mutant: recover_asks_coordinators
                self.audit.in_doubt.push((attempt, intent.coordinator));
            }
        }
        // A retry need not wait for an intent that it commutes with, and has made the same writes.
        let first = Attempt { start_ts: intent.first_start, ..attempt };
        let retry = self.applied_retries.get(&first).filter(|&&it| it > attempt);
        let retry =
            retry.map(|&it| intent.describe(it, finding.rebuilt.clone(), PartState::Applied));
        self.report(Finding { fate, is_committed: fate == Some(TxnOutcome::Completed), ..finding });
        if let Some(retry) = retry {
            self.report(Finding { fate: fate.and(Some(TxnOutcome::InDoubt)), ..retry });
        }
    }

    /// What every send of a transaction has in common on this shard: its writes, as they are listed.
    pub(super) fn digest(&self, intent: &Intent) -> u64 {
        let writes = intent.steps.iter().filter(|step| step.op.writes());
        self.applied_digests.hasher().hash_one(Vec::from_iter(writes.map(as_clause)))
    }

    fn note_applied(&mut self, attempt: Attempt, first_start: Timestamp) {
        // mutant: recover_open_beside_retry
        if first_start < attempt.start_ts {
            self.applied_retries.insert(Attempt { start_ts: first_start, ..attempt }, attempt);
        }
    }

    /// An intent that this shard has resolved must agree with what its rebuilt anchor will know.
    pub(super) fn examine_resolved(
        &mut self,
        attempt: Attempt,
        intent: &Intent,
        written: &[Written],
        request: &AuditRequest,
    ) {
        let rows = || written.iter().filter(|row| intent.writes(row));
        // A commit that this shard anchored may have written a counter or a hash that they shared.
        let applied = rows().any(|row| !row.is_anchored || !intent.shares(row));
        match applied {
            true => {
                self.note_applied(attempt, intent.first_start);
                let keys = rows().filter(|row| row.space == Space::Data).map(|row| row.key);
                self.note_heirs(attempt, keys, request);
                // mutant: recover_denies_first_send
                self.applied_digests.insert(self.digest(intent));
            }
            false => _ = self.unapplied.insert(attempt),
        }
        let Some(Some(anchor)) = request.rebuilt.get(&intent.anchor) else {
            return self.examine_retry(attempt, intent, applied);
        };
        // In an older build's entry, that row may be the intent's after all, if they have one timestamp.
        let is_unsure = !applied && rows().next().is_some();
        self.audit.is_cut_short |= is_unsure;
        let is_broken = match anchor.attempts.get(&attempt) {
            None => applied && attempt.start_ts >= anchor.gc_threshold,
            // The survivor has an entry that was never committed, and a later leader disagreed.
            Some(AttemptState::Committed) => rows().next().is_none() && intent.always_writes(),
            Some(_) => applied,
        };
        if is_broken {
            let state = if applied { PartState::Applied } else { PartState::Aborted };
            let mut finding = intent.describe(attempt, vec![intent.anchor], state);
            // A commit that came in a handover may be older than the log, but the rows show what it wrote.
            if applied && intent.late.is_none() && !finding.loans.is_empty() {
                finding.loans.clear();
                let own = rows().filter(|row| row.space == Space::Data && !row.is_anchored);
                finding.writes = abridge(own.map(Written::describe));
            }
            let is_revived = applied && may_revive(anchor, intent.first_start, attempt);
            let fate = if is_revived { TxnOutcome::InDoubt } else { TxnOutcome::HalfApplied };
            self.report(Finding { fate: Some(fate), ..finding });
            // mutant: recover_revived_deletion
        } else if !applied && anchor.unsure_commits.contains(&attempt) && !is_unsure {
            // It may have been aborted, or may have committed and found nothing to write.
            let finding = intent.describe(attempt, vec![intent.anchor], PartState::Aborted);
            if !finding.writes.is_empty() {
                let fate = Some(TxnOutcome::InDoubt);
                self.report(Finding { fate, is_committed: true, ..finding });
            }
        } else {
            self.examine_retry(attempt, intent, applied);
        }
        // A retry that commutes with it may have been applied first.
        let first = Attempt { start_ts: intent.first_start, ..attempt };
        if let Some(&retry) = self.applied_retries.get(&first).filter(|&&it| it > attempt) {
            self.examine_retry(retry, intent, true);
        }
    }

    /// An attempt that is not itself affected may have made the writes for which an earlier attempt is
    /// listed. An operator who was not told would make them again.
    fn examine_retry(&mut self, attempt: Attempt, intent: &Intent, applied: bool) {
        // mutant: retry_listed
        if !applied || attempt.start_ts <= intent.first_start {
            return;
        }
        let first = Attempt { start_ts: intent.first_start, ..attempt };
        let is_earlier = |it: &&Finding| {
            it.first_start == Some(intent.first_start)
                && it.attempt.incarnation == attempt.incarnation
        };
        if let Some(earlier) =
            self.findings.range(first..attempt).map(|(_, it)| it).find(is_earlier)
        {
            let finding = intent.describe(attempt, earlier.rebuilt.clone(), PartState::Applied);
            self.report(Finding { fate: earlier.fate, ..finding });
        }
    }

    /// A commit that this shard recorded needs an intent, or its resolution, on each participant.
    pub(super) fn examine_records(
        &mut self,
        page: &[u8],
        written: &mut [Written],
        request: &AuditRequest,
    ) -> Result<(), Malformed> {
        // No two commits that this shard anchors have the same timestamp.
        // An unmarked add that resolves late repeats its counter's version, so only the first row counts.
        let mut by_version: HashMap<_, Vec<usize>> = HashMap::default();
        let mut seen = HashSet::default();
        for (place, it) in written.iter().enumerate() {
            if seen.insert((it.space == Space::Data, it.key, it.version)) {
                by_version.entry(it.version).or_default().push(place);
            }
        }
        let deleted = by_version.remove(&None).unwrap_or_default();
        for (attempt, record) in decode_page(page)? {
            let Some(record @ Record { result: Ok(done), keeper, .. }) = &record else { continue };
            if keeper.is_some() {
                // mutant: recover_uses_dropped_copy
                self.complete_intents(attempt, (record, done.at), request);
                continue;
            }
            let own_rows = by_version.remove(&Some(done.at)).unwrap_or_default();
            own_rows.iter().for_each(|&place| written[place].is_anchored = true);
            let first_start = record.first_start.unwrap_or(attempt.start_ts);
            self.note_applied(attempt, first_start);
            let rows = own_rows.iter().map(|&place| &written[place]);
            let keys = rows.filter(|row| row.space == Space::Data).map(|row| row.key);
            self.note_heirs(attempt, keys, request);
            let (mut fate, mut rebuilt) = (None, Vec::new());
            let (mut is_revived, mut is_dropped) = (false, false);
            for &participant in &record.unresolved {
                let shard = self.slots.owner(participant);
                let holder =
                    self.holder_of_intent(participant, attempt, &record.unresolved, request);
                if let Some(holder) = holder {
                    let commit = record.commit_for(participant).expect("it committed");
                    self.audit.commits.push((holder, attempt, commit));
                }
                let Some(summary) = request.rebuilt.get(&shard) else {
                    // The commit goes with the handover, which the child may have taken already.
                    if let Some(parent) = holder {
                        (fate, is_dropped) = (fate.max(Some(TxnOutcome::InDoubt)), true);
                        rebuilt.push(parent);
                    }
                    continue;
                };
                let here = match summary.as_ref().map(|it| (it.attempts.get(&attempt), it)) {
                    // Its part is there only if the parent still has the handover, or the copy had come so far.
                    _ if self.lacks_handover(shard, request) => {
                        let parent = self.parents_summary(shard, request);
                        if parent.is_some_and(|parent| attempt.start_ts < parent.gc_threshold) {
                            continue;
                        }
                        is_dropped = true;
                        TxnOutcome::InDoubt
                    }
                    _ if holder.is_some() => TxnOutcome::Completed,
                    // A deposed leader aborts an intent that its anchor has forgotten. But one that
                    // had nothing to write looks the same.
                    Some((Some(AttemptState::Dropped { .. }), _)) => {
                        is_dropped = true;
                        TxnOutcome::InDoubt
                    }
                    Some((None, it)) if attempt.start_ts >= it.gc_threshold => {
                        is_revived |= may_revive(it, first_start, attempt);
                        TxnOutcome::HalfApplied
                    }
                    // The survivor has applied it, or else the whole shard is reported as lost.
                    _ => continue,
                };
                fate = fate.max(Some(here));
                rebuilt.push(shard);
            }
            if fate.is_some() {
                let own = |space| {
                    let own = own_rows.iter().map(|&place| &written[place]);
                    // mutant: recover_intents_row
                    own.filter(move |it| it.space == space && !it.is_intents)
                };
                let id = own(Space::Receipts).find(|it| !it.is_disputed).map(|it| show(it.key));
                // A deletion has no version, so any commit in this entry may have made it.
                let deletions = deleted.iter().map(|&place| &written[place]);
                let deletions = deletions.filter(|it| !it.is_intents && it.space == Space::Data);
                let writes = abridge(own(Space::Data).chain(deletions).map(Written::describe));
                let finding = bare_finding(attempt, rebuilt, PartState::Applied);
                let is_unsure = is_revived || is_dropped && fate != Some(TxnOutcome::HalfApplied);
                let fate = if is_unsure { Some(TxnOutcome::InDoubt) } else { fate };
                let first_start = Some(first_start);
                self.report(Finding {
                    first_start,
                    is_committed: true,
                    fate,
                    id,
                    writes,
                    late: record.late_writes(),
                    ..finding
                });
            }
        }
        Ok(())
    }

    /// A copy of a record will commit the intents that it reaches. So an anchor that has lost the record
    /// is given it back, or it would abort the others, and nobody could list which were which.
    pub(super) fn examine_copies(
        &mut self,
        page: &[u8],
        request: &AuditRequest,
    ) -> Result<(), Malformed> {
        for (attempt, record) in decode_page(page)? {
            let late = record.as_ref().and_then(Record::late_writes);
            let Some(Record { result: Ok(done), keeper: Some(_), anchor, unresolved, .. }) = record
            else {
                continue;
            };
            let shard = self.slots.owner(anchor);
            let is_lost = |summary: &Option<TxnSummary>| {
                summary.as_ref().is_none_or(|it| {
                    !it.attempts.contains_key(&attempt) && attempt.start_ts >= it.gc_threshold
                })
            };
            if request.rebuilt.get(&shard).is_some_and(is_lost) {
                let relay = Relay::to_others(anchor, &unresolved);
                let commit = Commit { at: done.at, receipt: None, relay, late };
                self.audit.commits.push((shard, attempt, commit));
            }
        }
        Ok(())
    }

    /// Gives a commit to each rebuilt participant that a copy of its record names, since its anchor may have
    /// forgotten it. The copy counts even if it has been dropped: the lost replicas may have said that they had it.
    fn complete_intents(
        &mut self,
        attempt: Attempt,
        (copy, at): (&Record, Timestamp),
        request: &AuditRequest,
    ) {
        for &participant in &copy.unresolved {
            if let Some(shard) =
                self.holder_of_intent(participant, attempt, &copy.unresolved, request)
            {
                let commit = Commit { at, receipt: None, relay: None, late: copy.late_writes() };
                self.audit.commits.push((shard, attempt, commit));
            }
        }
    }

    /// A survivor's intent that is older than both this anchor's record table and its log has no outcome
    /// that anyone can tell. Nor has one that a deposed leader may have aborted for its age.
    pub(super) fn find_forgotten(&mut self, gc_threshold: Timestamp, request: &AuditRequest) {
        let forgotten_before = gc_threshold.min(self.audit.covers_from);
        let anchor = self.shard;
        let ours = [AttemptState::Prepared { anchor }, AttemptState::Dropped { anchor }];
        for (&shard, summary) in &request.rebuilt {
            for (&attempt, state) in summary.iter().flat_map(|summary| &summary.attempts) {
                // mutant: recover_trimmed_abort
                if ours.contains(state) && attempt.start_ts < forgotten_before {
                    let finding = bare_finding(attempt, vec![shard], PartState::Pending);
                    self.report(Finding { fate: Some(TxnOutcome::InDoubt), ..finding });
                }
            }
        }
    }
}
