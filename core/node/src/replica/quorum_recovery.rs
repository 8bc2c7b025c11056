//! A replica's part in loss-of-quorum recovery, which `tallyport recover` runs: answering inspections,
//! and carrying out a rebuild.
//!
//! An inspection reads only the disk, one page of the log at a time, so it works on a replica that
//! has no leader and holds up no other work. It is held back until the disk has all that the replica
//! knows, since a write that is stalled will still take effect.

use std::mem::discriminant;

use tallyport_model::{
    Address, Endpoint, GroupId, Instant, Message, NodeId, SlotMap,
    codec::Malformed,
    disk::{DiskCompletion, DiskOp, DiskRequest, Entry, EntryKind, Position},
    placement,
    quorum_recovery::{
        Audit, AuditRequest, Inspection, InspectionResult, Rebuild, Survivor, TxnSummary,
    },
};
use tallyport_replication::LogState;
use tallyport_shard::{Barrier, Leader, LogScan};

use super::Replica;
use crate::{
    Effect,
    context::WorkerContext,
    limits::quorum_recovery::{HOLD_LIMIT, MAX_ASKS, PAGE_BYTES, PAGE_ENTRIES},
};

/// An inspection that is waiting for the replica's log to be complete.
pub(super) struct HeldInspection {
    asker: NodeId,
    run: u64,
    inspection: Inspection,
    asks: u32,
    until: Instant,
    /// With the term of the leader whose it is.
    barrier: Option<(u64, Barrier)>,
    /// The entry that the disk must have, once the barrier has been passed.
    index: Option<u64>,
}

/// An inspection that is waiting for the disk.
pub(super) struct Inspector {
    asker: NodeId,
    run: u64,
    inspection: Inspection,
    slots: SlotMap,
    /// Names this inspection's view, load and fetches. It is random, and so is nobody else's.
    tag: u64,
    /// The last entry that the engine's view holds.
    stored: Option<u64>,
    scan: Option<LogScan>,
    /// The entries that remain to be read, once both of the above are known.
    next: u64,
    last: Position,
    is_whole_log: bool,
    /// Whether the log is known to show all that the shard has done.
    is_complete: bool,
}

impl Replica {
    /// Makes this replica its group's only voter, if the map says so.
    pub(super) fn rebuild_if_chosen(&mut self) {
        let rebuild = self.assignment.pending_rebuild(self.raft.evidence().id);
        if let Some(rebuild) = rebuild.filter(|it| it.source == self.id()) {
            match self.assignment.cuts.last().filter(|it| it.term == rebuild.term) {
                Some(cut) if cut.discards_tail() => {
                    self.raft.force_sole_voter_without_tail(cut.term, cut.last)
                }
                _ => self.raft.force_sole_voter(rebuild.term),
            }
        }
    }

    /// Whether a rebuild that is to lose nothing has yet to get its second voter. What this replica
    /// acknowledged meanwhile would be on one disk.
    #[inline]
    pub(super) fn awaits_survivors(&self) -> bool {
        self.has_rebuild
            && self.assignment.rebuild.as_ref().is_some_and(Rebuild::is_vouched_for)
            && self.has_won()
            && self.assignment.awaits_survivors(&self.raft.report().membership.voters)
    }

    /// Tells a rebuilt shard's leader of the commits that the recovery found, before it can ask
    /// their anchors and be told that they have forgotten. A repeated outcome has no effect.
    pub(super) fn replay_recovered_commits(&mut self, ctx: &mut WorkerContext) {
        let Some(rebuild) = &self.assignment.rebuild else { return };
        let Some(leader) = self.leader_state.leader_mut() else { return };
        if !rebuild.is_vouched_for() {
            leader.note_rebuilt(rebuild.term, &ctx.router.clock);
        }
        // mutant: handover_takes_found_commits
        leader.amend_handover(&rebuild.commits);
        for (attempt, commit) in rebuild.commits.iter().cloned() {
            leader.replay_commit(attempt, commit, &mut ctx.router.clock);
        }
    }

    /// Begins an inspection, unless one is under way. The asker repeats its question.
    pub fn inspect(
        &mut self,
        asker: NodeId,
        run: u64,
        inspection: Inspection,
        ctx: &mut WorkerContext,
    ) {
        if self.raft.log_state().is_none() || self.inspector.is_some() {
            return;
        }
        if let Inspection::HoldAndSummarize = inspection {
            self.raft.hold_for_rebuild();
        }
        let until = ctx.router.now() + HOLD_LIMIT;
        match &mut self.held_inspection {
            Some(held)
                if held.run == run
                    && discriminant(&held.inspection) == discriminant(&inspection) =>
            {
                (held.asks, held.until) = (held.asks + 1, until);
            }
            held => {
                let (asks, barrier, index) = Default::default();
                *held = Some(Box::new(HeldInspection {
                    asker,
                    run,
                    inspection,
                    asks,
                    until,
                    barrier,
                    index,
                }));
            }
        }
        self.begin_inspection_if_due(ctx);
    }

    /// A rebuild may keep its source's whole log, so all of that must have been written. Any
    /// other shard is audited by its leader, once what that has decided so far is committed.
    pub(super) fn begin_inspection_if_due(&mut self, ctx: &mut WorkerContext) {
        let Some(mut held) = self.held_inspection.take() else { return };
        let Some(log) = self.raft.log_state().filter(|_| ctx.router.now() < held.until) else {
            return;
        };
        if matches!(held.inspection, Inspection::HoldAndSummarize) && !self.raft.is_vote_durable() {
            self.held_inspection = Some(held);
            return;
        }
        if !log.has_rows || self.group == GroupId::MAP {
            if let Inspection::Summarize | Inspection::HoldAndSummarize = held.inspection {
                let survivor = self.survivor(log, log.has_rows.then(TxnSummary::default));
                self.answer(held.asker, held.run, InspectionResult::Survivor(survivor), ctx);
            }
            return;
        }
        let (report, is_overdue) = (self.raft.report(), held.asks >= MAX_ASKS);
        let is_complete = match &held.inspection {
            Inspection::Audit(request) if !request.rebuilt.contains_key(&self.group) => {
                if let Some(leader) =
                    self.leader_state.leader_mut().filter(|_| held.index.is_none())
                {
                    held.barrier.take_if(|(term, _)| *term != report.term);
                    let (_, barrier) =
                        held.barrier.get_or_insert_with(|| (report.term, leader.barrier()));
                    held.index = leader.has_passed(barrier).then_some(report.committed);
                }
                held.index.is_some_and(|index| index <= log.committed)
            }
            // The log of a leader that goes on leading may never be still, and is no rebuild's source.
            _ if log.last.index < report.last_index && !(is_overdue && self.has_won()) => {
                self.held_inspection = Some(held);
                return;
            }
            _ => true,
        };
        if !is_complete && !is_overdue {
            self.held_inspection = Some(held);
            return;
        }
        let HeldInspection { asker, run, inspection, .. } = *held;
        let slots = ctx.division.slots_for(&inspection, ctx.router.terms().shards);
        let tag = ctx.seeds.u64(..);
        self.inspector = Some(Box::new(Inspector {
            asker,
            run,
            inspection,
            slots,
            tag,
            stored: None,
            scan: None,
            next: 0,
            last: Position::default(),
            is_whole_log: false,
            is_complete,
        }));
        let query = Leader::txn_records_query();
        self.submit_to_disk(DiskOp::OpenSnapshot { snapshot: tag }, ctx);
        self.submit_to_disk(DiskOp::LoadSnapshot { snapshot: tag, load: tag, query }, ctx);
        self.submit_to_disk(DiskOp::CloseSnapshot { snapshot: tag }, ctx);
    }

    #[inline]
    pub(super) fn is_for_inspector(&self, done: &DiskCompletion) -> bool {
        let Some(inspector) = &self.inspector else { return false };
        matches!(
            done,
            DiskCompletion::SnapshotOpened { snapshot: tag, .. }
            | DiskCompletion::Loaded { load: tag, .. }
            | DiskCompletion::Fetched { fetch: tag, .. } if *tag == inspector.tag
        )
    }

    /// Takes an inspection one step on. One that cannot go on is dropped, and will be asked again.
    pub(super) fn continue_inspection(&mut self, done: DiskCompletion, ctx: &mut WorkerContext) {
        let Some(mut inspector) = self.inspector.take() else { return };
        let Some(log) = self.raft.log_state().filter(|log| log.has_rows) else { return };
        // Take in what the disk has read.
        match done {
            DiskCompletion::SnapshotOpened { applied, .. } => {
                // A new group's log starts after index 1, and its engine has never been written.
                inspector.stored = Some(applied.map_or(1, |applied| applied.position.index));
            }
            DiskCompletion::Loaded { rows, .. } => {
                let scan = LogScan::new(self.group, inspector.slots.clone(), rows);
                inspector.scan = Some(scan.after_rebuilds_of(ctx.division.rebuilt_shards()));
            }
            DiskCompletion::Fetched { entries, .. } if inspector.read(&entries, &log).is_ok() => {}
            _ => return,
        }
        let (Some(stored), Some(_)) = (inspector.stored, &inspector.scan) else {
            self.inspector = Some(inspector);
            return;
        };

        // Fetch the next page of the log, or answer if there is none.
        if inspector.next == 0 {
            inspector.choose_entries(self.group, stored, log);
        }
        if inspector.next < log.first_index {
            // The log was trimmed meanwhile. That loses only history, unless the view lacks it too.
            if log.first_index > inspector.next.max(stored + 1) {
                return;
            }
            (inspector.next, inspector.is_whole_log) = (log.first_index, false);
        }
        let (first, last) = (inspector.next, inspector.last.index.min(log.last.index));
        if first > last {
            return self.finish_inspection(*inspector, log, ctx);
        }
        let (fetch, last) = (inspector.tag, last.min(first + PAGE_ENTRIES));
        self.submit_to_disk(DiskOp::Fetch { fetch, first, last, max_bytes: PAGE_BYTES }, ctx);
        self.inspector = Some(inspector);
    }

    fn finish_inspection(&self, inspector: Inspector, log: LogState, ctx: &mut WorkerContext) {
        let Inspector { asker, run, inspection, scan, last, is_whole_log, is_complete, .. } =
            inspector;
        let scan = scan.expect("the transaction records have been loaded");
        let survivor = |summary| self.survivor(LogState { last, ..log }, Some(summary));
        let result = match inspection {
            Inspection::Summarize | Inspection::HoldAndSummarize => {
                scan.summarize().map(survivor).map(InspectionResult::Survivor)
            }
            Inspection::SummarizeBeforeCut(_) => {
                scan.summarize().map(survivor).map(InspectionResult::BeforeCut)
            }
            Inspection::CopySession => {
                scan.copy_session().map(|it| InspectionResult::CopySession(self.id(), it))
            }
            Inspection::Audit(request) | Inspection::AuditThrough(request, _) => {
                scan.finish(is_whole_log, &request).map(|audit| {
                    InspectionResult::Audit(Audit {
                        is_cut_short: audit.is_cut_short || !is_complete,
                        ..audit
                    })
                })
            }
        };
        if let Ok(result) = result {
            self.answer(asker, run, result, ctx);
        }
    }

    fn survivor(&self, log: LogState, transactions: Option<TxnSummary>) -> Survivor {
        let membership = self.raft.report().membership;
        let LogState { last, votes_from, knows_voters, .. } = log;
        Survivor { replica: self.id(), last, membership, knows_voters, votes_from, transactions }
    }

    fn answer(&self, asker: NodeId, run: u64, result: InspectionResult, ctx: &mut WorkerContext) {
        let message = placement::Message::Inspected { run, group: self.group, result };
        let to = Address { node: asker, endpoint: Endpoint::Agent };
        ctx.router.send(Endpoint::Group(self.group), to, Message::Placement(Box::new(message)));
    }

    fn submit_to_disk(&self, work: DiskOp, ctx: &mut WorkerContext) {
        let request = DiskRequest::Replica { group: self.group, replica: self.id(), work };
        ctx.router.emit(Effect::Disk(request));
    }
}

impl Inspector {
    /// A summary needs only what the engine lacks, and an audit all the history that there is. A
    /// rebuild commits all that it keeps of its source's log, but no other shard's.
    fn choose_entries(&mut self, group: GroupId, stored: u64, log: LogState) {
        (self.next, self.last) = (stored + 1, log.last);
        if let Some(request) = self.inspection.audit() {
            (self.next, self.is_whole_log) = (log.first_index.min(self.next), log.first_index <= 2);
            if !request.rebuilt.contains_key(&group) {
                self.last.index = log.committed;
            }
        }
        if let Inspection::AuditThrough(_, index) = self.inspection {
            self.last.index = self.last.index.min(index);
        }
    }

    fn read(&mut self, entries: &[Entry], log: &LogState) -> Result<(), Malformed> {
        let scan = self.scan.as_mut().expect("entries are fetched after the transaction records");
        for Entry { position, kind, body } in entries {
            self.next = position.index + 1;
            if *kind != EntryKind::Rows {
                continue;
            }
            if let Inspection::SummarizeBeforeCut(child) = self.inspection
                && position.index > log.committed
                && scan.is_cut(body, child)?
            {
                // A term begins with an empty entry, so the one before a cut has the same term.
                self.last = Position { index: position.index - 1, ..*position };
                break;
            }
            scan.examine(body, self.inspection.audit().unwrap_or(&AuditRequest::default()))?;
            if Some(position.index) > self.stored {
                scan.apply(body, position.index <= log.presumed_committed)?;
            }
        }
        Ok(())
    }
}
