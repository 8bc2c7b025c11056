//! Running the steps of the kinds of collection that have ordered rows.
//!
//! Which rows such a step needs can depend on what is in other rows. So it says nothing beforehand. It
//! fails if it asks for rows that are not in memory, and its plan loads those and tries again.
//!
//! What others have left in a [tail] is not a request's own work, and counts towards none of its limits. A step that
//! needs the order merges all of that, and its request is retried if memory cannot take so much. One that could [share](crate::locks::Members) its key merges only within
//! [`MAX_MERGE_BYTES`], and otherwise leaves a note, as a late commit does.

use std::ops::Range;

use tallyport_model::{
    Blob, Timestamp,
    collections::{
        Access, CollectionKind, CollectionOp, FieldKey, List, MAX_ROW_NAME_BYTES, MAX_ROWS,
        OrderedKind, Rows,
        sorted_set::MAX_LISTED,
        tail::{self, Turn},
    },
    coverage,
    step::{MAX_VALUE_BYTES, Output, Reason},
};

use crate::{
    limits::{
        cost::{MAX_MERGE_BYTES, MAX_OUTPUT_BYTES},
        ordered::{MAX_LACKED_ROWS, MAX_MERGED_BYTES, READ_AHEAD_ROWS},
    },
    mvcc::{
        header::{Growth, KeyMeta, Value},
        key::{Key, Part},
        overlay::Overlay,
    },
    row_keys,
};

/// What steps are run for.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To read, or to learn what they lack.
    #[default]
    Trial,
    /// As a trial, which gives up early, and so pays even for a merge.
    Glance,
    /// To measure an intent. A step leaves a note if it can, since its commit may have to.
    Vote,
    /// To commit. Nothing more will be loaded, so a step that lacks the rows for a merge leaves a note if it can.
    Commit,
}

/// The rows that a request's steps have gone through, or have looked for in vain.
#[derive(Default)]
pub struct RowWork {
    pub rows: usize,
    pub bytes: usize,
    /// The members that they have drawn at random, with each repeat.
    pub draws: u64,
    /// An intent's writes have kept within the limits once, and must not fail now.
    pub is_replay: bool,
    pub purpose: Purpose,
    /// The rows and the bytes among those for which the request does not pay.
    unpaid: (usize, usize),
    /// About what the merges that a note could have spared go through, log and record.
    optional_bytes: usize,
    /// What the other merges go through.
    needed_bytes: usize,
    /// What the last step lacked, if it failed with [`Reason::Outdated`] for want of a row.
    pub missing: Vec<Part>,
    /// The stored rows that the last step has [deduced](Rows::deduce), and that are not in memory.
    pub deduced: Vec<(FieldKey, Blob)>,
}

impl RowWork {
    pub fn new(purpose: Purpose, is_replay: bool) -> RowWork {
        RowWork { purpose, is_replay, ..RowWork::default() }
    }

    /// How many bytes the steps have gone through to merge tails.
    pub fn merged_bytes(&self) -> usize {
        self.unpaid.1
    }

    /// Whether the steps fail only because the tails that they must merge are too long to hold at once.
    pub fn has_met_long_tails(&self) -> bool {
        self.needed_bytes > MAX_MERGED_BYTES
    }

    fn has_merged_enough(&self) -> bool {
        self.optional_bytes > MAX_MERGE_BYTES.get()
    }

    /// Counts a row of which so many bytes were looked at.
    pub fn pass(&mut self, bytes: usize) -> Result<(), Reason> {
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + bytes);
        let (rows, bytes) = (self.rows - self.unpaid.0, self.bytes - self.unpaid.1);
        let is_within = rows <= MAX_ROWS && bytes <= MAX_OUTPUT_BYTES && !self.has_met_long_tails();
        if is_within || self.is_replay { Ok(()) } else { Err(Reason::TooLarge) }
    }

    fn lack(&mut self, part: Part) -> Reason {
        coverage::reached("a step lacks one of its ordered rows");
        self.rows += 1;
        self.missing.push(part);
        // Any other error makes the step give up at once.
        if self.missing.len() < MAX_LACKED_ROWS.get() { Reason::Outdated } else { Reason::TooLarge }
    }

    /// Only the first rows that a step lacks count, since it may have gone astray without them.
    pub fn lack_all(&mut self, parts: Vec<Part>) -> Reason {
        if self.missing.is_empty() {
            self.missing = parts;
        }
        Reason::Outdated
    }
}

/// Runs a step. One that fails leaves the rows as they were, so that later steps can still be tried.
pub fn run(
    op: &CollectionOp,
    overlay: &mut Overlay,
    key: &Key,
    work: &mut RowWork,
) -> Result<Output, Reason> {
    let may_merge = op.access().writes() && overlay.turn != Turn::Late;
    let Some(removals) = overlay.sharing.filter(|_| may_merge) else {
        return run_in_turn(op, overlay, key, work, false);
    };
    let mut merged = None;
    if work.purpose != Purpose::Vote && !work.has_merged_enough() {
        let before = (overlay.fields.clone(), overlay.removed);
        let result = run_in_turn(op, overlay, key, work, true);
        if result.is_err() {
            // The rows that it has put back would otherwise be logged again.
            (overlay.fields, overlay.removed) = before;
        }
        let lacks = !work.missing.is_empty();
        let has_failed = work.has_merged_enough() || lacks && work.purpose == Purpose::Commit;
        merged = (result.is_ok() || !has_failed).then_some(result);
    }
    // A trial asks in any case, so that the commit has the rows that it takes to tell.
    let may_leave_notes = match merged {
        Some(result) if result.is_err() || work.purpose != Purpose::Trial => return result,
        _ => may_leave_notes(key, removals, work)?,
    };
    if let Some(result) = merged {
        return result;
    }
    // mutant: commit_merges_within_bounds
    if may_leave_notes {
        coverage::reached("a step leaves a note so as not to merge");
        // An open append may hold up a list's merge for long, and later appends merge it in parts.
        overlay.owes_merge = overlay.turn == Turn::Last || key.meta.kind != List::KIND;
        overlay.turn = Turn::Late;
    } else {
        // Such steps have the key to themselves, so their Prepare has measured this very merge.
        overlay.sharing = None;
    }
    run_in_turn(op, overlay, key, work, false)
}

/// Whether steps that remove so many members may leave notes. If that held at their vote, it holds at their commit.
fn may_leave_notes(key: &Key, removals: u16, work: &mut RowWork) -> Result<bool, Reason> {
    let own = &mut RowWork::default();
    let spare = with_rows(key, own, |rows| key.meta.kind.spare_members(rows, removals > 0));
    work.missing = std::mem::take(&mut own.missing);
    // mutant: note_never_empties
    Ok(spare?.is_some_and(|spare| spare >= removals.into()))
}

/// If a merge `is_optional`, the step fails once the request has merged enough.
fn run_in_turn(
    op: &CollectionOp,
    overlay: &mut Overlay,
    key: &Key,
    work: &mut RowWork,
    is_optional: bool,
) -> Result<Output, Reason> {
    let kind = overlay.collection_kind();
    if overlay.value != Value::Missing && kind.is_none() {
        return Err(Reason::WrongType);
    }
    let meta = KeyMeta { kind: kind.unwrap_or(op.kind()), ..overlay.meta };
    work.missing.clear();
    let before = (overlay.written, overlay.notes);
    let mut rows =
        OverlaidRows { is_optional, ..OverlaidRows::new(overlay, key, work, op.access()) };
    let mut result = op.run(&mut rows);
    let OverlaidRows { replaced, uncleared, .. } = rows;
    if !work.missing.is_empty() {
        result = Err(Reason::Outdated);
    }
    if result.is_err() {
        if let Some(uncleared) = uncleared {
            *overlay = *uncleared;
        }
        replaced.into_iter().rev().for_each(|(row, was)| overlay.set_row(key, row, was));
        (overlay.written, overlay.notes) = before;
    }
    // A step may delete the last row before it adds another, and the key then keeps its expiry.
    if overlay.value != Value::Missing {
        overlay.meta = meta;
    }
    result
}

/// As [`CollectionKind::spare_members`], and nothing if the tail is full. It fails if rows that it needs are not in
/// memory.
pub fn spare_members(key: &Key, removes: bool) -> Result<Option<u64>, Reason> {
    let kind = key.meta.kind;
    with_rows(key, &mut RowWork::default(), |rows| match kind.is_tail_full(rows)? {
        true => Ok(None),
        false => kind.spare_members(rows, removes),
    })
}

/// Whether a note is in memory at the start of the key's tail.
pub fn has_tail(key: &Key) -> bool {
    let Some(place) = key.meta.kind.tail() else { return false };
    with_rows(key, &mut RowWork::default(), |rows| tail::read(place, tail::UNDATED.at, 1, rows))
        .is_ok_and(|notes| !notes.is_empty())
}

fn with_rows<T>(key: &Key, work: &mut RowWork, read: impl FnOnce(&mut dyn Rows) -> T) -> T {
    read(&mut OverlaidRows::new(&mut Overlay::of(key), key, work, Access::Read))
}

/// Whose limit a row counts towards.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Payer {
    Request,
    /// That of [`MAX_MERGE_BYTES`].
    Allowance,
    Nobody,
}

impl Payer {
    fn count(self, row: &FieldKey, value: Option<&[u8]>, work: &mut RowWork) -> Result<(), Reason> {
        let bytes = row.name.len() + value.map_or(0, <[u8]>::len);
        if self != Payer::Request {
            work.unpaid = (work.unpaid.0 + 1, work.unpaid.1 + bytes);
        }
        work.needed_bytes += usize::from(self == Payer::Nobody) * bytes;
        work.pass(bytes)?;
        self.spend(bytes, work)
    }

    fn spend(self, bytes: usize, work: &mut RowWork) -> Result<(), Reason> {
        if self != Payer::Allowance {
            return Ok(());
        }
        work.optional_bytes += bytes;
        if work.has_merged_enough() { Err(Reason::TooLarge) } else { Ok(()) }
    }
}

struct OverlaidRows<'a> {
    overlay: &'a mut Overlay,
    key: &'a Key,
    work: &'a mut RowWork,
    kind: Option<CollectionKind>,
    access: Access,
    /// See [`Rows::set_quiet`].
    is_quiet: bool,
    /// See [`Rows::set_merging`].
    is_merging: bool,
    /// Whether the step could leave a note, and so do nothing that is quiet.
    is_optional: bool,
    /// Each row that the step has set, with the value that it had.
    replaced: Vec<(FieldKey, Option<Blob>)>,
    /// If the step has cleared the rows, the overlay as it was then. Later changes need no undoing.
    uncleared: Option<Box<Overlay>>,
}

impl<'a> OverlaidRows<'a> {
    fn new(overlay: &'a mut Overlay, key: &'a Key, work: &'a mut RowWork, access: Access) -> Self {
        let (kind, replaced) = (overlay.collection_kind(), Vec::new());
        OverlaidRows {
            overlay,
            key,
            work,
            kind,
            access,
            is_quiet: false,
            is_merging: false,
            is_optional: false,
            replaced,
            uncleared: None,
        }
    }

    fn may_set(&self) -> bool {
        self.access.writes() || self.is_quiet
    }

    fn payer(&self) -> Payer {
        match (self.is_merging, self.is_quiet) {
            (true, _) | (_, true) if self.is_optional => Payer::Allowance,
            // mutant: merge_is_not_charged
            (true, _) if self.work.purpose != Purpose::Glance => Payer::Nobody,
            _ => Payer::Request,
        }
    }

    fn find(&mut self, row: &FieldKey) -> Result<Option<Blob>, Reason> {
        if row.place >= FieldKey::END || row.name.len() > MAX_ROW_NAME_BYTES {
            return Err(Reason::TooLarge);
        }
        let known = self.overlay.known_row(self.key, row);
        known.ok_or_else(|| self.work.lack(Part::Field(row.clone())))
    }
}

impl Rows for OverlaidRows<'_> {
    fn get(&mut self, row: &FieldKey) -> Result<Option<Blob>, Reason> {
        let value = self.find(row)?;
        self.payer().count(row, value.as_deref(), self.work)?;
        Ok(value)
    }

    fn range(
        &mut self,
        Range { start, end }: Range<&FieldKey>,
        limit: usize,
    ) -> Result<Vec<(FieldKey, Blob)>, Reason> {
        let mut found = Vec::new();
        if start.place >= FieldKey::END {
            return Ok(found);
        }
        let (known, payer) = (self.overlay.known_until(self.key, start), self.payer());
        let mut rows = self.overlay.rows_from(self.key, start.clone());
        while found.len() < limit
            && let Some((place, name, value)) = rows.next()
        {
            let row = FieldKey { place, name: name.into() };
            if row >= *end || row >= known {
                break;
            }
            payer.count(&row, value, self.work)?;
            found.extend(value.map(|value| (row, value.into())));
        }
        // mutant: range_unloaded
        if found.len() < limit && known < *end && known.place < FieldKey::END {
            let wanted = (limit - found.len()).saturating_add(READ_AHEAD_ROWS.get());
            return Err(self.work.lack(Part::page(known, wanted)));
        }
        Ok(found)
    }

    fn set(&mut self, row: FieldKey, value: Option<Blob>) -> Result<Option<Blob>, Reason> {
        if !self.may_set() {
            return Err(Reason::Error);
        }
        if value.as_ref().is_some_and(|value| value.len() > MAX_VALUE_BYTES) {
            return Err(Reason::TooLong);
        }
        // A commit must know whether it creates the row, and how to undo that.
        let was = self.find(&row)?;
        if was != value {
            // What replaces a row that the step has read takes no more memory than that did.
            self.payer().count(&row, value.as_deref().filter(|_| was.is_none()), self.work)?;
            let changed = row_keys::changed_bytes(&self.key.name, &row.name, value.as_deref());
            self.payer().spend(changed, self.work)?;
            if self.uncleared.is_none() {
                self.replaced.push((row.clone(), was.clone()));
            }
            let growth = Growth::of(&row.name, was.as_deref(), value.as_deref());
            // mutant: merge_is_no_write
            let is_written = self.overlay.written || !self.is_quiet;
            self.overlay.grow_by_row(growth, row, value);
            self.overlay.written = is_written;
        }
        Ok(was)
    }

    fn touch(&mut self) {
        self.overlay.written = true;
    }

    fn draw(&mut self, count: u64) -> Result<(), Reason> {
        if self.work.draws + count > MAX_LISTED && !self.work.is_replay {
            return Err(Reason::TooLarge);
        }
        self.work.draws += count;
        Ok(())
    }

    fn count(&self) -> u64 {
        self.overlay.value.fields() as u64
    }

    fn kind(&self) -> Option<CollectionKind> {
        self.kind
    }

    fn deduce(&mut self, row: &FieldKey, value: Option<&[u8]>) {
        if self.may_set() && self.overlay.known_row(self.key, row).is_none() {
            coverage::reached("a step deduces a row that is not in memory");
            self.overlay.fields.insert(row.clone(), value.map(Blob::new));
            self.work.deduced.extend(value.map(|value| (row.clone(), value.into())));
        }
    }

    fn can_clear(&self) -> bool {
        self.access.writes() && self.overlay.huge
    }

    fn clear(&mut self) {
        assert!(self.can_clear(), "only a large collection is deleted without being loaded");
        let mut cleared = Overlay { huge: true, ..Overlay::of(self.key) };
        cleared.set(self.key, None, None);
        let uncleared = std::mem::replace(self.overlay, cleared);
        self.uncleared.get_or_insert_with(|| Box::new(uncleared));
    }

    fn turn(&self) -> Turn {
        match self.overlay.turn {
            _ if self.kind.is_none() => Turn::Last,
            // Its own notes give it no cause to merge a tail that its trial had no cause to load.
            Turn::Ahead(_) if self.overlay.notes > 0 => Turn::Late,
            turn => turn,
        }
    }

    fn version(&self) -> Timestamp {
        self.key.version
    }

    fn add_note(&mut self, note: Blob) -> Result<(), Reason> {
        let place = self.kind.and_then(CollectionKind::tail).ok_or(Reason::Error)?;
        let row = tail::row(place, tail::UNDATED, self.overlay.notes);
        self.overlay.notes += 1;
        self.deduce(&row, None);
        self.set(row, Some(note)).map(drop)
    }

    fn set_quiet(&mut self, is_quiet: bool) {
        self.is_quiet = is_quiet;
    }

    fn set_merging(&mut self, is_merging: bool) {
        self.is_merging = is_merging;
    }
}
