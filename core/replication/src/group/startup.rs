//! The ways in which a [`Group`] starts: as an initial voter, as a blank replica, or from its disk.

use tallyport_model::{
    Instant, ReplicaId,
    disk::{
        Applied, Discard, DiskOp, DiskVerification, Evidence, Membership, Position,
        RecoveredReplica, ReplicaRecord,
    },
};

use super::{Group, tick_after};
use crate::{
    api::{Identity, Tuning},
    apply::Applier,
    context::Context,
    disk_verification::DiskStatus,
    election::ElectionTimer,
    incarnation::Incarnations,
    log::{Log, ORIGIN},
    quorum,
    raft::Raft,
    write::LogWriter,
};

impl Group {
    /// One of a new group's first voters. All are given the same list, whose first campaigns at
    /// once. A replica that has ever had a record must not be founded again.
    pub fn found(
        identity: Identity,
        initial_voters: &[ReplicaId],
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        assert!(initial_voters.contains(&identity.replica));
        let voters = quorum::sorted(initial_voters.iter().copied());
        let mut group = Group::create(identity, ORIGIN, voters, tuning, now);
        group.write(Discard::Everything);
        if initial_voters[0] == identity.replica {
            group.election_timer.campaign_at_once();
        }
        group
    }

    /// Like [`found`](Group::found), on a disk that may be from before this replica ran. It asks the
    /// others first. If the group was planned under the disk's present evidence, the replica is just as
    /// if it had been founded then, and had restarted since.
    pub fn found_late(
        identity: Identity,
        initial_voters: &[ReplicaId],
        has_evidence: bool,
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        let voters = quorum::sorted(initial_voters.iter().copied());
        Group::create(identity, ORIGIN, voters, tuning, now).unverified(has_evidence)
    }

    /// A blank replica, which waits to be added as a learner and sent a snapshot. It is verified
    /// like any other, since its disk may be from before it ran.
    pub fn join(identity: Identity, tuning: Tuning, now: Instant) -> Group {
        Group::create(identity, Position::default(), Vec::new(), tuning, now).unverified(false)
    }

    fn unverified(mut self, has_evidence: bool) -> Group {
        self.is_rolled_back = self.evidence.is_rolled_back && !has_evidence;
        // mutant: joiner_verified
        self.begin_recovery(has_evidence);
        self.write(Discard::Everything);
        self
    }

    /// A replica found on disk. It is silent until it has evidence that the disk is current.
    pub fn recover(
        found: RecoveredReplica,
        evidence: Evidence,
        seed: u64,
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        let DiskVerification { evidence: verified_under, is_diverged, .. } =
            found.record.verification;
        let (mut group, is_log_replaced) = Group::open(found, evidence, seed, tuning, now);
        if is_diverged {
            group.stop_as_diverged();
            // The node may have found this out just now, from the shard map.
            group.writer.mark_record_stale();
            group.write(Discard::Nothing);
        } else {
            // mutant: evidence_replica
            let has_evidence = verified_under == Some(evidence.id);
            // Evidence that has once failed to cover the replica must never do so again.
            if verified_under.is_some() && !has_evidence {
                group.writer.mark_record_stale();
            }
            // The machine forgets a rollback when it reboots, so the record must remember.
            if evidence.is_rolled_back && !has_evidence {
                group.is_rolled_back = true;
                group.writer.mark_record_stale();
            }
            // Only the address has changed, so no original is left.
            if has_evidence {
                group.settle_here();
            }
            group.begin_recovery(has_evidence);
        }
        if is_log_replaced {
            tallyport_model::coverage::reached("replication: crashed while replacing its log");
            group.write(Discard::Everything);
        }
        group
    }

    fn create(
        Identity { group, replica, seed, evidence }: Identity,
        start: Position,
        initial_voters: Vec<ReplicaId>,
        tuning: Tuning,
        now: Instant,
    ) -> Group {
        let Position { term, index: commit } = start;
        let record = ReplicaRecord {
            replica,
            term,
            vote: None,
            commit,
            terms: vec![start],
            initial_voters,
            verification: DiskVerification { site: tuning.site, ..DiskVerification::default() },
        };
        let found = RecoveredReplica { group, record, last_index: None, applied: None };
        Group::open(found, evidence, seed, tuning, now).0
    }

    /// Also returns whether the log on the disk has been replaced by a snapshot, and must be discarded.
    fn open(
        found: RecoveredReplica,
        evidence: Evidence,
        seed: u64,
        tuning: Tuning,
        now: Instant,
    ) -> (Group, bool) {
        let RecoveredReplica { group, record, last_index, applied } = found;
        let replica = record.replica;
        let writer = LogWriter::new(&record);
        let mut log = Log::new(record.terms, last_index);

        // A crash can undo the deletion of an earlier replica's rows, and an initial voter starts with none.
        let has_stale_rows = !record.initial_voters.is_empty()
            && applied.as_ref().is_some_and(|rows| rows.replica != replica);
        let (applied, membership) = match applied {
            Some(applied) if applied.replica == replica => (applied.position, applied.membership),
            // mutant: founder_voters
            _ if !record.initial_voters.is_empty() => {
                (ORIGIN, Membership { voters: record.initial_voters, ..Membership::default() })
            }
            _ => Default::default(),
        };
        // The rows are of use only if the log carries on from them.
        let applied = Some(applied).filter(|rows| rows.index >= log.start().index.max(1));
        // A crash can come between installing a snapshot and discarding the log that it replaces.
        let replaced = applied.filter(|&rows| log.position(rows.index) != Some(rows));
        if let Some(rows) = replaced {
            log = Log::starting_after(rows);
        }

        // A vote counts only in the term in which it was cast.
        let term = record.term.max(applied.map_or(0, |rows| rows.term));
        let vote = record.vote.filter(|_| term == record.term);
        log.resume(applied.unwrap_or(log.start()).index, record.commit);

        let mut rng = fastrand::Rng::with_seed(seed);
        let election_timer = ElectionTimer::new(&tuning, &mut rng);
        let next_tick = tick_after(now, &tuning);
        // Without rows, the membership may be a snapshot's, and nothing says which voters the log has reached.
        let logged = if applied.is_some() { &membership } else { &Membership::default() };
        // mutant: no_voters_without_rows
        let raft = Raft::new(replica, (term, vote), log, logged.clone(), &tuning);
        let age = Instant(0);
        let (effects, news) = Default::default();
        let mut ctx = Context { group, replica, tuning, rng, effects, news, age, raft, membership };
        // mutant: founder_rows
        if has_stale_rows {
            let applied = Applied { replica, position: ORIGIN, membership: ctx.membership.clone() };
            ctx.ask_disk(DiskOp::Wipe { applied });
        }
        let group = Group {
            ctx,
            next_tick,
            log_end: Default::default(),
            was_idle: false,
            last_heartbeat: 0,
            wants_turn: true,
            wants_follow_up: false,
            has_put_off: false,
            owed: Default::default(),
            arena: Default::default(),
            writer,
            applier: Applier::new(applied),
            retention: Default::default(),
            snapshot_pacing: Default::default(),
            snapshot_receiver: Default::default(),
            election_timer,
            leadership: None,
            transfer: Default::default(),
            target: Default::default(),
            disk_status: DiskStatus::Verified,
            evidence,
            former_evidence: record.verification.evidence,
            is_rolled_back: record.verification.is_rolled_back,
            site: record.verification.site,
            incarnations: Incarnations::new(
                record.verification.incarnation,
                record.verification.known,
            ),
            commit_source: Default::default(),
            memory_limit: Default::default(),
            disk_space: Default::default(),
            slow_nodes: Default::default(),
        };
        (group, replaced.is_some())
    }
}
