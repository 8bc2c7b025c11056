//! A sorted set's [tail]: the changes to members that its tree has yet to take.
//!
//! A member's row is always up to date. A commit that is [late](Turn::Late) leaves a note in place of changing
//! the tree, and the next one that is not merges all the notes. So the tree's rows are written in the order of
//! timestamps, and the tail is never longer than the writes that were open together.

use serde::{Deserialize, Serialize};

use super::{
    Score,
    node::{self, TAIL_PLACE},
    tree::{Edit, Tree},
};
use crate::{
    Blob, codec,
    collections::tail::{self, Turn, UNDATED},
    coverage,
    step::Reason,
};

/// A member's score has changed. It has none while it is no member.
#[derive(Serialize, Deserialize)]
pub struct Note {
    pub old: Option<Score>,
    pub new: Option<Score>,
    pub member: Blob,
}

impl Note {
    pub fn parse(row: &[u8]) -> Result<Note, Reason> {
        codec::decode(row).map_err(|_| Reason::Error)
    }

    /// The entry that leaves the tree, and the one that joins it.
    pub fn edits(&self) -> impl Iterator<Item = Edit> {
        let edit = |score: Option<Score>, is_in| Some((node::entry(score?, &self.member), is_in));
        edit(self.old, false).into_iter().chain(edit(self.new, true))
    }
}

impl Tree<'_> {
    /// Takes changes that the members' rows have already.
    pub fn take_changes(&mut self, changes: Vec<Note>) -> Result<(), Reason> {
        // mutant: late_commit_spares_tree
        if self.rows.turn() == Turn::Late {
            coverage::reached("a change to a sorted set is left in its tail");
            let add = |note: &Note| self.rows.add_note(Blob::new(&codec::encode(note)));
            return changes.iter().try_for_each(add);
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.edit_after_tail(&changes)
    }

    pub fn merge_tail(&mut self) -> Result<(), Reason> {
        self.edit_after_tail(&[])
    }

    /// One pass through the tree takes the tail, and then these changes.
    fn edit_after_tail(&mut self, changes: &[Note]) -> Result<(), Reason> {
        // If the tail must be loaded, the root comes with it.
        let notes =
            tail::read(TAIL_PLACE, UNDATED.at, self.rows).inspect_err(|_| _ = self.size())?;
        let mut edits = Vec::with_capacity(2 * (notes.len() + changes.len()));
        for (_, note) in &notes {
            edits.extend(Note::parse(note)?.edits());
        }
        edits.extend(changes.iter().flat_map(Note::edits));
        self.rows.set_quiet(true);
        self.edit(edits)?;
        tail::finish_merge(notes, self.rows)
    }

    /// How many members there are.
    pub fn size_with_tail(&mut self) -> Result<u64, Reason> {
        let (size, notes) = (self.size(), tail::read(TAIL_PLACE, UNDATED.at, self.rows));
        notes?.iter().try_fold(size?, |size, (_, note)| {
            let Note { old, new, .. } = Note::parse(note)?;
            Ok((size + u64::from(new.is_some())).saturating_sub(old.is_some().into()))
        })
    }
}
