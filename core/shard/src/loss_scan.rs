//! Reading a replica's disk to find the transactions that a loss-of-quorum recovery affects.
//!
//! A [`LogScan`] needs no leader. It starts from the record table's rows in the engine, and is then given
//! the entries of the log, which also show intents and transaction records that are long gone from
//! the record table. A rebuilt shard can break a transaction in three ways:
//!
//! | the rebuilt shard was | its survivor lacks | result |
//! |---|---|---|
//! | the anchor | the record of the commit | open intents abort; applied ones stay applied |
//! | the anchor | that record, of which the ID's shard has a copy | its own part is lost; open intents commit |
//! | a participant | the intent | its part is lost, since no other shard has those steps |
//! | a participant | only the intent's resolution | repaired from the record in the anchor's log, or its kept commit |

mod examine;
mod handovers;
mod later_writes;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use tallyport_model::{
    Address, Blob, GroupId, HashMap, HashSet, Slot, SlotMap, Timestamp,
    codec::{self, Malformed},
    protocol::{Attempt, Commit},
    quorum_recovery::{
        AttemptState, Audit, AuditRequest, Finding, PartState, TxnOutcome, TxnSummary,
        clauses::{MAX_WRITES, abridge, as_clause, show},
    },
    rows::{Change, Changes, Row, compact},
    split::Session,
    step::{LateWrites, Op, Step},
    stored::StoredCommit,
};

use self::later_writes::{LaterWrites, Lifetime};
use crate::{
    Leader,
    ids::BatchId,
    limits::loss_scan::MAX_FINDINGS,
    row_keys::{self, RecordRow, Space},
    split::{Ownership, child, cut_in},
    txn::{
        intents::{decode_row, shares_string},
        records::{Marks, Record},
    },
};

/// All that a leader had decided or been told at one moment. Its log may not show that yet.
/// It waits for the loose keys of batches too, since it cannot yet be said whether they will be dropped.
pub struct Barrier {
    committing: Vec<Attempt>,
    /// The batch that holds the last of it, once those intents are resolved.
    batch: Option<BatchId>,
}

impl Leader {
    /// A barrier at the present moment.
    pub fn barrier(&mut self) -> Barrier {
        self.intents.await_each(|_| true).for_each(drop);
        let committing = self.intents.iter().filter(|(_, intent)| intent.ends_unaided());
        Barrier { committing: committing.map(|(&attempt, _)| attempt).collect(), batch: None }
    }

    /// Whether all that came before this leader's barrier is committed.
    pub fn has_passed(&self, barrier: &mut Barrier) -> bool {
        let is_ending = |it: &Attempt| self.intents.get(it).is_some_and(|it| it.ends_unaided());
        barrier.committing.retain(is_ending);
        let open = self.outbox.open_batch();
        let last = if self.entry_size().bytes > 0 { open } else { BatchId(open.0 - 1) };
        barrier.committing.is_empty()
            && self.outbox.has_committed(*barrier.batch.get_or_insert(last))
    }
}

/// One pass over a replica's record table and log.
pub struct LogScan {
    shard: GroupId,
    slots: SlotMap,
    /// The record table's rows, as of the last entry that was read.
    txn_records: BTreeMap<Blob, Blob>,
    /// The marks before the first entry that may not be committed, if there is such an entry,
    /// and the pages and intents that have been written and deleted since.
    committed_marks: Option<Marks>,
    written_rows: HashSet<Blob>,
    deleted_rows: Vec<(Blob, Blob)>,
    /// The intents that an entry has created and none has yet deleted.
    logged_intents: BTreeMap<Attempt, Intent>,
    /// The intents that an entry has deleted without a write.
    unapplied: HashSet<Attempt>,
    /// The retries that have taken effect here, each under its transaction's first attempt.
    applied_retries: HashMap<Attempt, Attempt>,
    /// The digests of the intents that have taken effect here.
    applied_digests: HashSet<u64>,
    /// The attempts that have written a key here which a split has since given to a rebuilt shard,
    /// whose survivor may lack that write.
    given_away: HashMap<Attempt, GroupId>,
    rebuilt_before: BTreeSet<GroupId>,
    findings: BTreeMap<Attempt, Finding>,
    /// The intents among the findings that have not been applied.
    denied: Vec<(Attempt, Intent)>,
    /// It watches the keys of those, and of the logged intents.
    later_writes: LaterWrites,
    audit: Audit,
    /// The log shows the whole of every transaction that committed after this. It is missing until
    /// the log next says what the highest commit is.
    covers_from: Option<Timestamp>,
    /// The records that have been examined, of those that the record table still holds.
    examined_pages: HashSet<u64>,
}

struct Intent {
    first_start: Timestamp,
    anchor: GroupId,
    participant: Slot,
    steps: Vec<Step>,
    id: Option<Blob>,
    coordinator: Address,
    lifetime: Lifetime,
    shares_string: bool,
    /// Those of its commit, once the log has shown that.
    late: Option<Box<LateWrites>>,
}

/// A key or a receipt that an entry wrote, and its new version unless it was deleted.
struct Written<'a> {
    space: Space,
    key: &'a [u8],
    version: Option<Timestamp>,
    /// It has the timestamp of a commit that this shard anchored, and no mark gives it to an intent.
    is_anchored: bool,
    /// It may be that of an intent which an older build resolved without a mark.
    is_disputed: bool,
    /// It surely is, since nothing else could write it while that intent stood.
    is_intents: bool,
}

impl LogScan {
    /// `txn_records` answers [`Leader::txn_records_query`](crate::Leader::txn_records_query).
    pub fn new(shard: GroupId, slots: SlotMap, txn_records: Vec<Row>) -> LogScan {
        LogScan {
            shard,
            slots,
            txn_records: txn_records.into_iter().map(|row| (row.name, row.value)).collect(),
            committed_marks: None,
            written_rows: HashSet::default(),
            deleted_rows: Vec::new(),
            logged_intents: BTreeMap::new(),
            unapplied: HashSet::default(),
            applied_retries: HashMap::default(),
            applied_digests: HashSet::default(),
            given_away: HashMap::default(),
            rebuilt_before: BTreeSet::new(),
            findings: BTreeMap::new(),
            denied: Vec::new(),
            later_writes: LaterWrites::default(),
            audit: Audit::default(),
            covers_from: None,
            examined_pages: HashSet::default(),
        }
    }

    /// Names the shards that earlier recoveries have rebuilt. Nothing says what they lost then.
    pub fn after_rebuilds_of(self, shards: BTreeSet<GroupId>) -> LogScan {
        LogScan { rebuilt_before: shards, ..self }
    }

    /// Brings the record table forward by an entry that the engine did not have.
    pub fn apply(&mut self, entry: &[u8], is_committed: bool) -> Result<(), Malformed> {
        if !is_committed && self.committed_marks.is_none() {
            self.committed_marks = Some(self.marks()?);
        }
        for change in Changes::decode(&compact::expand(entry)) {
            match change? {
                Change::Put { row, value } | Change::Create { row, value }
                    if row.starts_with(row_keys::TXN_RECORDS) =>
                {
                    self.txn_records.insert(row.into(), value.into());
                    self.written_rows.extend((!is_committed).then(|| row.into()));
                }
                Change::Delete { row } => {
                    let removed = self.txn_records.remove_entry(row);
                    self.deleted_rows.extend(removed.filter(|_| !is_committed));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// What the record table says, once every entry has been examined and applied.
    ///
    /// A deposed leader may have raised the threshold in entries that the group never committed, and
    /// the group may then have gone on to accept older attempts. So only a committed threshold counts.
    /// Likewise only a committed refusal counts, since the group may have gone on to commit the attempt.
    pub fn summarize(&self) -> Result<TxnSummary, Malformed> {
        let last_commit = self.marks()?.highest_commit;
        let Marks { gc_threshold, highest_commit, .. } =
            self.committed_marks.unwrap_or(self.marks()?);
        let (mut attempts, mut unsure_commits) = (BTreeMap::new(), BTreeSet::new());
        let deleted = self.deleted_rows.iter().map(|(name, value)| (name, value));
        for (name, value) in self.txn_records.iter().chain(deleted) {
            match RecordRow::parse(name)? {
                RecordRow::Intent(attempt) if !self.txn_records.contains_key(name) => {
                    attempts.entry(attempt).or_insert(AttemptState::Ended);
                    if self.unapplied.contains(&attempt) {
                        let anchor = self.decode_intent(value)?.anchor;
                        attempts.insert(attempt, AttemptState::Dropped { anchor });
                    }
                }
                RecordRow::Intent(attempt) => {
                    let anchor = self.decode_intent(value)?.anchor;
                    attempts.insert(attempt, AttemptState::Prepared { anchor });
                }
                RecordRow::Page(_) => {
                    for (attempt, record) in decode_page(value)? {
                        let is_refusal = record.as_ref().is_some_and(|it| it.result.is_err());
                        // mutant: recover_unsure_refusal
                        if is_refusal && self.written_rows.contains(name) {
                            continue;
                        }
                        let state = attempts.entry(attempt).or_insert(AttemptState::Ended);
                        match record.map(|record| record.result) {
                            Some(Ok(_)) => {
                                *state = AttemptState::Committed;
                                unsure_commits
                                    .extend(self.written_rows.contains(name).then_some(attempt));
                            }
                            // A participant has dropped its loose keys, and holds the others.
                            Some(Err(_)) if matches!(state, AttemptState::Prepared { .. }) => {}
                            Some(Err(_)) if matches!(state, AttemptState::Dropped { .. }) => {}
                            // An earlier recovery has overruled this refusal.
                            Some(Err(_)) if *state == AttemptState::Committed => {}
                            Some(Err(_)) => *state = AttemptState::Refused,
                            None => {}
                        }
                    }
                }
                _ => {}
            }
        }
        let prepared =
            |(attempt, Intent { anchor, .. })| (attempt, AttemptState::Prepared { anchor });
        // mutant: recover_misses_carried_intent
        attempts.extend(self.carried_intents()?.into_iter().map(prepared));
        // A handover comes from a committed entry of the parent, whether or not this one is known to be.
        let born_at = self.ownership()?.born.map(|(_, at)| at).unwrap_or_default();
        Ok(TxnSummary {
            gc_threshold: gc_threshold.max(born_at),
            last_commit,
            last_sure_commit: highest_commit,
            attempts,
            unsure_commits,
            shards: self.ownership()?.shards(),
        })
    }

    /// The session of the copy that a split is making here, once every entry has been applied.
    pub fn copy_session(&self) -> Result<Option<Session>, Malformed> {
        self.txn_records.get(row_keys::RECEIVED).map(|row| child::session_in(row)).transpose()
    }

    /// Whether this entry, if it is the next to be applied, is the cut that gives `child` its slots.
    pub fn is_cut(&self, entry: &[u8], child: GroupId) -> Result<bool, Malformed> {
        let names_child = |change| match change {
            Change::Put { row, value } => cut_in(row, value).is_some_and(|(it, _)| it == child),
            _ => false,
        };
        // The sweep after a cut writes the same row again.
        let is_uncut = self.ownership()?.shards() <= child.0;
        Ok(is_uncut && Changes::decode(&compact::expand(entry)).flatten().any(names_child))
    }

    /// Looks in the next entry of the log for transactions that involve a rebuilt shard.
    pub fn examine(&mut self, entry: &[u8], request: &AuditRequest) -> Result<(), Malformed> {
        // The rows that no mark gives to an intent, and each resolved intent with its own.
        let (mut written, mut resolved) = (Vec::new(), Vec::new());
        // How many of the first kind there were when the present resolution began, and the last ended.
        let (mut began, mut ended) = (None, 0);
        // How many there were when each intent was last seen to stand. Those are not its own.
        let mut stood = HashMap::default();
        // Whether the next intent to be deleted goes to a child, and so has not ended.
        let mut is_carried = false;
        let (mut late_writes, entry) = (HashMap::default(), compact::expand(entry));
        for change in Changes::decode(&entry) {
            let change = change?;
            let (row, value) = match change {
                Change::Put { row, value } | Change::Create { row, value } => (row, Some(value)),
                Change::Delete { row } => (row, None),
                Change::DeleteAll { .. } => continue,
            };
            if !row.starts_with(row_keys::TXN_RECORDS) {
                if let Some(row) = Written::parse(row, value) {
                    if row.space == Space::Data {
                        self.later_writes.note(row.key);
                    }
                    written.push(row);
                }
                continue;
            }
            match (RecordRow::parse(row)?, value) {
                (_, None) if row == row_keys::RESOLUTION => began = Some(written.len()),
                (_, None) if row == row_keys::CARRIED => is_carried = true,
                (RecordRow::Intent(attempt), None) if is_carried => {
                    is_carried = false;
                    let carried = self.logged_intents.remove(&attempt);
                    carried.iter().for_each(|intent| self.later_writes.unwatch(&intent.steps));
                }
                (RecordRow::Marks, Some(value)) if self.covers_from.is_none() => {
                    self.covers_from = Some(codec::decode::<Marks>(value)?.highest_commit);
                }
                (RecordRow::FoundCommit(attempt), Some(value)) => {
                    late_writes
                        .insert(attempt, Commit::from(codec::decode::<StoredCommit>(value)?).late);
                }
                (RecordRow::Emptied(attempt), Some(_)) => _ = stood.insert(attempt, written.len()),
                (RecordRow::Intent(attempt), Some(value)) => {
                    stood.insert(attempt, written.len());
                    self.follow_intent(
                        attempt,
                        self.decode_intent(value)?,
                        matches!(change, Change::Create { .. }),
                    );
                }
                (RecordRow::Intent(attempt), None) => {
                    if !self.logged_intents.contains_key(&attempt) {
                        // It was logged before the log now begins, so only the engine may know of it.
                        self.covers_from = None;
                        if let Some(row) = self.txn_records.get(row) {
                            self.follow_intent(attempt, self.decode_intent(row)?, false);
                        }
                    }
                    if let Some(intent) = self.logged_intents.get_mut(&attempt) {
                        intent.lifetime.ended = Some(self.later_writes.count());
                    }
                    let marked = began.take().map(|began| written.split_off(began));
                    // An older build left no mark, so only these rows may be its own.
                    // mutant: recover_borrowed_write
                    let unmarked = stood.get(&attempt).map_or(ended, |&it| ended.max(it));
                    if marked.is_none() {
                        let intent = self.logged_intents.get(&attempt);
                        for row in &mut written[unmarked..] {
                            // mutant: recover_disputed_row
                            row.is_disputed = intent.is_none_or(|it| it.writes(row));
                            row.is_intents =
                                row.is_disputed && intent.is_some_and(|it| !it.shares(row));
                        }
                    }
                    resolved.push((attempt, marked, unmarked..written.len()));
                    ended = written.len();
                }
                (RecordRow::Page(number), Some(value)) => {
                    self.examined_pages.insert(number);
                    self.examine_records(value, &mut written, request)?;
                }
                // The page may be older than the log, and is then about to be lost to the audit.
                (RecordRow::Page(number), None) => {
                    if !self.examined_pages.remove(&number)
                        && let Some(page) = self.txn_records.get(row).cloned()
                    {
                        self.examine_records(&page, &mut [], request)?;
                    }
                }
                _ => {}
            }
        }
        for (attempt, marked, unmarked) in resolved {
            if let Some(mut intent) = self.logged_intents.remove(&attempt) {
                intent.late = late_writes.remove(&attempt).flatten();
                let own = marked.as_deref().unwrap_or_else(|| &written[unmarked]);
                self.examine_resolved(attempt, &intent, own, request);
                self.keep_if_denied(attempt, intent);
            }
        }
        Ok(())
    }

    /// Takes an intent's row, which is written again if it drops its loose keys.
    fn follow_intent(&mut self, attempt: Attempt, mut intent: Intent, is_new: bool) {
        self.later_writes.watch(&intent.steps);
        intent.lifetime.created = is_new.then(|| self.later_writes.count());
        if let Some(earlier) = self.logged_intents.remove(&attempt) {
            self.later_writes.unwatch(&earlier.steps);
            intent.lifetime = earlier.lifetime;
        }
        self.logged_intents.insert(attempt, intent);
    }

    fn keep_if_denied(&mut self, attempt: Attempt, intent: Intent) {
        match self.findings.get(&attempt).is_some_and(|it| it.state != PartState::Applied) {
            true => self.denied.push((attempt, intent)),
            false => self.later_writes.unwatch(&intent.steps),
        }
    }

    /// Marks each write that its own attempt has not made, unless it is proved that no other has. The
    /// open intents are given by the keys that they may yet write.
    fn doubt_denials(&mut self, open: &HashMap<Blob, Vec<(Attempt, Timestamp)>>) {
        for (attempt, intent) in &self.denied {
            // The listing shows the transaction's own attempts together.
            let is_shown = |&(other, first_start): &(Attempt, Timestamp)| {
                (other.incarnation, first_start) == (attempt.incarnation, intent.first_start)
                    && self.findings.contains_key(&other)
            };
            // The log may show a first send. That it shows none proves nothing.
            let has_twin = self.applied_digests.contains(&self.digest(intent));
            let is_proved = |step: &Step| {
                !has_twin
                    && self.later_writes.rules_out_repeat(
                        step,
                        intent.lifetime,
                        intent.shares_string,
                    )
                    && open.get(&step.key).into_iter().flatten().all(is_shown)
            };
            let writes = intent.steps.iter().filter(|step| step.op.writes()).enumerate();
            let unproved = writes.filter(|(_, step)| !is_proved(step));
            let places = unproved.map(|(place, _)| place.min(MAX_WRITES)).collect();
            self.findings.get_mut(attempt).expect("it was reported").maybe_repeated = places;
        }
    }

    /// Ends an audit, once every entry has been examined and applied.
    pub fn finish(
        mut self,
        is_whole_log: bool,
        request: &AuditRequest,
    ) -> Result<Audit, Malformed> {
        let marks = self.marks()?;
        // The log of a shard that a split made shows no transaction from before the cut.
        if !is_whole_log || self.ownership()?.born.is_some() {
            self.audit.covers_from = self.covers_from.unwrap_or(marks.highest_commit);
        }
        let is_party = |&&child: &&GroupId| {
            child == self.shard
                || self.slots.origin(child).is_some_and(|it| it.parent == self.shard)
        };
        let mut unfinished = request.rebuilt.keys().filter(|&&it| self.lacks_handover(it, request));
        let is_cut_short = unfinished.any(|it| is_party(&it));
        self.audit.is_cut_short |= is_cut_short;
        self.audit.has_handover = self.ownership()?.born.is_some();
        // mutant: recover_lists_carried_intents
        self.examine_handover(request)?;
        // The open intents come last, since a page may have the record of a retry.
        let mut open = Vec::new();
        for (name, value) in std::mem::take(&mut self.txn_records) {
            match RecordRow::parse(&name)? {
                RecordRow::Intent(attempt) => open.push((attempt, value)),
                RecordRow::KeptCommit(attempt, participant) => {
                    let shard = self.slots.owner(participant);
                    let summary = request.rebuilt.get(&shard).and_then(Option::as_ref);
                    if let Some(AttemptState::Prepared { .. }) =
                        summary.and_then(|it| it.attempts.get(&attempt))
                    {
                        let commit = codec::decode::<StoredCommit>(&value)?.into();
                        self.audit.commits.push((shard, attempt, commit));
                    }
                }
                RecordRow::Page(number) => {
                    // mutant: copy_for_rebuilt_anchor
                    self.examine_copies(&value, request)?;
                    if !self.examined_pages.contains(&number) {
                        self.examine_records(&value, &mut [], request)?;
                    }
                }
                _ => {}
            }
        }
        let mut writers: HashMap<_, Vec<_>> = HashMap::default();
        for (attempt, row) in open {
            self.follow_intent(attempt, self.decode_intent(&row)?, false);
            let intent = self.logged_intents.remove(&attempt).expect("it is followed");
            // This survivor lacks a cut, and the intent may have ended either way before that.
            if self.slots.owner(intent.participant) != self.shard {
                let finding = intent.describe(attempt, vec![self.shard], PartState::SplitAway);
                self.report(Finding { fate: Some(TxnOutcome::InDoubt), ..finding });
                continue;
            }
            self.examine_open(attempt, &intent, request);
            // One that its rebuilt anchor has refused will write nothing.
            let anchor = request.rebuilt.get(&intent.anchor).and_then(Option::as_ref);
            if anchor.and_then(|it| it.attempts.get(&attempt)) != Some(&AttemptState::Refused) {
                for step in intent.steps.iter().filter(|step| step.op.writes()) {
                    writers
                        .entry(step.key.clone())
                        .or_default()
                        .push((attempt, intent.first_start));
                }
            }
            self.keep_if_denied(attempt, intent);
        }
        // mutant: recover_unproved_denial
        self.doubt_denials(&writers);
        self.find_forgotten(marks.gc_threshold, request);
        // A child may have the part that its parent's survivor lacks, along with the cut.
        let has_child_from = |shard: GroupId, first: u16| {
            let mut later = self.slots.shards().skip(first.max(self.slots.formed_with()).into());
            later.any(|child| self.slots.origin(child).is_some_and(|it| it.parent == shard))
        };
        let lacks_cut = |shard: &GroupId| {
            let known = |it: &Option<TxnSummary>| it.as_ref().map_or(0, |it| it.shards);
            request.rebuilt.get(shard).is_some_and(|it| has_child_from(*shard, known(it)))
        };
        // An earlier rebuild may have lost that cut, so that the survivor's is a second one.
        let may_have_cut_twice =
            // mutant: recover_trusts_second_cut
            |shard: &GroupId| self.rebuilt_before.contains(shard) && has_child_from(*shard, 0);
        let accused = self.findings.values_mut();
        for finding in accused.filter(|it| it.fate == Some(TxnOutcome::HalfApplied)) {
            let is_applied = finding.state == PartState::Applied;
            if finding
                .rebuilt
                .iter()
                .any(|it| lacks_cut(it) || is_applied && may_have_cut_twice(it))
            {
                finding.fate = Some(TxnOutcome::InDoubt);
            }
        }
        // mutant: recover_vouches_for_child
        self.doubt_given_away();
        self.audit.findings = self.findings.into_values().collect();
        Ok(self.audit)
    }

    /// Takes the keys that an attempt has written here.
    fn note_heirs<'a>(
        &mut self,
        attempt: Attempt,
        keys: impl Iterator<Item = &'a [u8]>,
        request: &AuditRequest,
    ) {
        let may_lack_write = |&heir: &GroupId| {
            let has_no_survivor = matches!(request.rebuilt.get(&heir), Some(None));
            // The key may have passed through several shards, each numbered above its parent.
            let owners = successors(Some(heir), |&it| Some(self.slots.origin(it)?.parent));
            let was_rebuilt = owners
                .take_while(|&it| it > self.shard)
                // mutant: recover_forgets_emptied_child
                .any(|it| self.rebuilt_before.contains(&it));
            heir != self.shard
                && (has_no_survivor || was_rebuilt || self.lacks_handover(heir, request))
        };
        let heir = keys.map(|key| self.slots.owner_of_key(key)).find(may_lack_write);
        self.given_away.extend(heir.map(|heir| (attempt, heir)));
    }

    /// This shard's log does not prove a write whose key now rests on an unfinished copy.
    fn doubt_given_away(&mut self) {
        for finding in self.findings.values_mut().filter(|it| it.state == PartState::Applied) {
            let Some(&heir) = self.given_away.get(&finding.attempt) else { continue };
            finding.state = PartState::SplitAway;
            finding.fate = finding.fate.and(Some(TxnOutcome::InDoubt));
            finding.rebuilt.push(heir);
        }
    }

    /// Keeps the first finding about each attempt.
    fn report(&mut self, finding: Finding) {
        if self.findings.len() < MAX_FINDINGS {
            self.findings.entry(finding.attempt).or_insert(finding);
        } else {
            self.audit.omitted += 1;
        }
    }

    fn ownership(&self) -> Result<Ownership, Malformed> {
        self.txn_records
            .get(row_keys::OWNERSHIP)
            .map_or(Ok(Ownership::default()), |row| codec::decode(row))
    }

    fn marks(&self) -> Result<Marks, Malformed> {
        self.txn_records.get(row_keys::MARKS).map_or(Ok(Marks::default()), |row| codec::decode(row))
    }

    fn decode_intent(&self, row: &[u8]) -> Result<Intent, Malformed> {
        let (first_start, anchor, participant, steps, id, coordinator, _, _) = decode_row(row)?;
        Ok(Intent {
            first_start,
            anchor: self.slots.owner(anchor),
            participant,
            steps,
            id,
            coordinator: coordinator.into(),
            lifetime: Lifetime::default(),
            shares_string: shares_string(row),
            late: None,
        })
    }
}

impl Intent {
    fn writes(&self, written: &Written) -> bool {
        match written.space {
            Space::Data => self.steps.iter().any(|it| it.op.writes() && *it.key == *written.key),
            Space::Receipts => self.id.as_deref() == Some(written.key),
        }
    }

    /// Whether another transaction could write this key while the intent was held.
    fn shares(&self, written: &Written) -> bool {
        let mut steps = self.steps.iter().filter(|step| *step.key == *written.key);
        written.space == Space::Data && steps.all(|it| it.commutes() || it.op.field().is_some())
    }

    /// Whether committing it is sure to leave a row in the log, as deleting a missing key does not.
    fn always_writes(&self) -> bool {
        let is_sure = |step: &Step| matches!(step.op, Op::Set { .. } | Op::Add { .. });
        self.id.is_some() || self.steps.iter().any(is_sure)
    }

    fn describe(&self, attempt: Attempt, rebuilt: Vec<GroupId>, state: PartState) -> Finding {
        let writes = || self.steps.iter().filter(|step| step.op.writes());
        let loans = writes().take(MAX_WRITES).enumerate().filter(|it| it.1.loan().is_some());
        Finding {
            first_start: Some(self.first_start),
            id: self.id.as_deref().map(show),
            // Only the ID's own shard has looked for a receipt. Another cannot even tell if there is an ID.
            // mutant: recover_denies_unseen_send
            may_be_resend: self.id.is_none(),
            writes: abridge(writes().map(as_clause)),
            loans: loans.map(|(place, step)| (place, step.key.clone())).collect(),
            late: self.late.clone(),
            ..bare_finding(attempt, rebuilt, state)
        }
    }
}

/// Whether an earlier attempt may fill the gap that `retry` leaves, as one that a recovery revives can.
/// Only a survivor that has no trace of one, and has forgotten none, proves otherwise. Nothing names the
/// attempts in between, so any of the same coordinator's may be one.
fn may_revive(survivor: &TxnSummary, first_start: Timestamp, retry: Attempt) -> bool {
    let first = Attempt { start_ts: first_start, ..retry };
    let may_be_forgotten = first < retry && first_start < survivor.gc_threshold;
    may_be_forgotten
        || survivor.attempts.range(first.min(retry)..retry).any(|(attempt, state)| {
            // mutant: recover_trace_of_attempt
            attempt.incarnation == retry.incarnation && *state != AttemptState::Refused
        })
}

fn bare_finding(attempt: Attempt, rebuilt: Vec<GroupId>, state: PartState) -> Finding {
    Finding {
        attempt,
        first_start: None,
        is_committed: false,
        fate: None,
        rebuilt,
        id: None,
        writes: Vec::new(),
        loans: BTreeMap::new(),
        late: None,
        maybe_repeated: BTreeSet::new(),
        may_be_resend: false,
        state,
    }
}

impl<'a> Written<'a> {
    /// Every write of a key or a receipt ends with its header row, so other rows are passed over.
    fn parse(row: &'a [u8], value: Option<&[u8]>) -> Option<Written<'a>> {
        let is_index = row.starts_with(row_keys::EXPIRIES) || row_keys::is_history(row);
        let (_, key) = row_keys::parse_head(row).ok().filter(|_| !is_index)?;
        let version = value.and_then(|mut value| codec::take(&mut value).ok());
        Some(Written {
            space: Space::of(row),
            key,
            version,
            is_anchored: false,
            is_disputed: false,
            is_intents: false,
        })
    }

    /// In words, as a write of the commit whose timestamp it has.
    fn describe(&self) -> String {
        let is_unsure = self.is_disputed || self.version.is_none();
        format!("{}WRITE {}", if is_unsure { "perhaps " } else { "" }, show(self.key))
    }
}

fn decode_page(mut page: &[u8]) -> Result<Vec<(Attempt, Option<Record>)>, Malformed> {
    let mut lines = Vec::new();
    while !page.is_empty() {
        lines.push(codec::take(&mut page)?);
    }
    Ok(lines)
}
