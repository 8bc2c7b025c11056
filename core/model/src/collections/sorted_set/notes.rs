//! A sorted set's [tail]: the changes to members that its tree has yet to take.
//!
//! A member's row is always up to date. A commit that is [late](Turn::Late) leaves a note in place of changing
//! the tree, and the next one that is not merges all the notes, unless that would log too much. So the tree's rows
//! are written in the order of timestamps.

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
        self.edit_after_tail(usize::MAX, &changes).map(drop)
    }

    /// Merges at `most` so many notes, and counts them.
    pub fn merge_tail(&mut self, most: usize) -> Result<usize, Reason> {
        self.edit_after_tail(most, &[])
    }

    /// One pass through the tree takes so many notes of the tail, and then these changes.
    fn edit_after_tail(&mut self, most: usize, changes: &[Note]) -> Result<usize, Reason> {
        self.rows.set_merging(true);
        // If the tail must be loaded, the root comes with it.
        let notes =
            tail::read(TAIL_PLACE, UNDATED.at, most, self.rows).inspect_err(|_| _ = self.size())?;
        // The request pays for a pass that is mostly its own.
        self.rows.set_merging(notes.len() >= changes.len());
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
        self.rows.set_merging(true);
        let (size, notes) =
            (self.size(), tail::read(TAIL_PLACE, UNDATED.at, usize::MAX, self.rows));
        self.rows.set_merging(false);
        notes?.iter().try_fold(size?, |size, (_, note)| {
            let Note { old, new, .. } = Note::parse(note)?;
            Ok((size + u64::from(new.is_some())).saturating_sub(old.is_some().into()))
        })
    }
}
