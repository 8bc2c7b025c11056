//! Following the log on the owner's behalf, so that it can lead without waiting for the engine.
//!
//! From the moment that a rehearsal begins, the owner is given every committed entry, once and in
//! order. If this replica is then elected, the owner already has all that the engine lacks.

use bytes::Bytes;

use crate::{Effect, Group};

/// A committed entry's index, and its changes.
pub type Followed = (u64, Bytes);

/// It belongs to the [`Applier`](crate::apply::Applier), and so ends if the rows are replaced.
#[derive(Default)]
pub(crate) struct Rehearsal {
    /// Waits only until the owner has read the engine, which it gives up on before long.
    pub untaken: Vec<Followed>,
    /// The owner has begun to take entries, and can lead on them.
    is_followed: bool,
}

impl Group {
    /// Begins a rehearsal, unless there are no rows. Once the effects so far have been carried out,
    /// a view of the engine holds exactly the entries before those that will be followed.
    pub fn rehearse(&mut self) -> bool {
        self.checkpoint();
        self.applier.rehearsal = self.applier.applied.map(|_| Rehearsal::default());
        self.is_rehearsing()
    }

    pub fn is_rehearsing(&self) -> bool {
        self.applier.rehearsal.is_some()
    }

    pub fn end_rehearsal(&mut self) {
        self.applier.rehearsal = None;
    }

    /// The entries committed since the last call. From the first call on, an election is reported
    /// as [`Effect::Succeeded`].
    pub fn follow(&mut self) -> Vec<Followed> {
        let Some(rehearsal) = &mut self.applier.rehearsal else { return Vec::new() };
        rehearsal.is_followed = true;
        std::mem::take(&mut rehearsal.untaken)
    }

    /// The last entry that is readable in the engine.
    pub fn last_stored(&self) -> u64 {
        self.applier.stored
    }

    /// Whether it is asking for votes, or has won them.
    pub fn is_about_to_lead(&self) -> bool {
        matches!(self.raft.state, raft::StateRole::Candidate | raft::StateRole::Leader)
    }

    pub(crate) fn succeed_if_rehearsed(&mut self) {
        let (Some(lead), Some(applied)) = (&mut self.lead, self.applier.applied) else { return };
        let is_due = !lead.elected && applied.term == lead.term;
        if let Some(rehearsal) = self.applier.rehearsal.take_if(|it| is_due && it.is_followed) {
            lead.elected = true;
            self.effects.push(Effect::Succeeded(rehearsal.untaken));
        }
    }
}
