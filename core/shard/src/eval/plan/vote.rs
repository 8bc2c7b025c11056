//! What a Prepare settles. **Once a shard has voted, its commit chooses nothing, refuses nothing and logs no more
//! than was measured.** A commit is durable before it is applied, so one that failed would fail on every successor.
//!
//! An intent stores its steps, and its commit runs them again. Its locks keep its own rows as they were. Four things
//! can still differ, and each is settled in its own way:
//!
//! | what | how it is settled |
//! |---|---|
//! | the work of the steps | A replay has [no limits](super::Spent::unlimited). |
//! | the tails of shared collections | The Prepare measures a note for each write. The commit [merges](crate::eval::ordered) within a fixed allowance, or leaves those notes. |
//! | a script's [late writes](super::loan) | The Prepare keeps room for them, and the anchor measures them against that. |
//! | whether keys are deleted in bulk, on which draws depend too | The intent stores that choice. |

use tallyport_model::step::Use;

use super::{
    Evaluation, Overlays, Plan,
    need::{self, Need},
};
use crate::{
    ids::KeyId,
    limits::{
        cost::MAX_MERGE_BYTES,
        plan_load::BULK_DELETION_BYTES,
        plan_loan::MAX_LATE_CHANGE_BYTES,
        vote::{FEWEST_STEPS_IN_BULK, GROWTH_PER_STEP},
    },
    locks::Members,
    mvcc::cache::Cache,
};

/// What decides whether a plan [deletes in bulk](Plan::deletes_in_bulk).
#[derive(Default, Clone)]
pub enum Bulk {
    /// Its steps do, since it has not voted.
    #[default]
    Open,
    Chosen(bool),
    /// An intent of format 12 does not store its choice, which was made from the sizes of these keys.
    By(Vec<KeyId>),
}

impl Plan {
    /// Whether the steps delete or replace so much that all but the smallest hashes should go
    /// [whole](super::load::is_deleted_whole).
    #[inline]
    pub(super) fn deletes_in_bulk(&self, cache: &Cache) -> bool {
        match self.extras.as_ref().map(|extras| &extras.bulk) {
            Some(Bulk::Chosen(choice)) => *choice,
            Some(Bulk::By(deleted)) => is_bulk(deleted.iter().copied(), cache),
            Some(Bulk::Open) | None => {
                self.steps.len() >= FEWEST_STEPS_IN_BULK && is_bulk(self.deleted_keys(), cache)
            }
        }
    }

    fn deleted_keys(&self) -> impl Iterator<Item = KeyId> {
        let deletions =
            self.steps_with_keys().filter(|(step, _)| matches!(Need::of(&step.op), Need::Deletion));
        deletions.map(|(_, id)| id)
    }

    /// Makes its choices final, as it becomes an intent.
    pub fn settle(&mut self, cache: &Cache) {
        if self.steps.len() >= FEWEST_STEPS_IN_BULK {
            self.choose_bulk(self.deletes_in_bulk(cache));
        }
    }

    /// Takes the choice that its Prepare made.
    pub fn choose_bulk(&mut self, choice: bool) {
        self.extras.get_or_insert_default().bulk = Bulk::Chosen(choice);
    }

    /// The choice that its intent must store, if any.
    #[inline]
    pub fn chosen_bulk(&self) -> Option<bool> {
        if let Bulk::Chosen(choice) = self.extras.as_ref()?.bulk { Some(choice) } else { None }
    }

    /// Gives an intent other steps on some of its keys. What its Prepare chose still holds.
    pub fn replace_keeping_choices(&mut self, mut plan: Plan, cache: &mut Cache) {
        // mutant: choice_outlives_steps
        plan.extras.get_or_insert_default().bulk =
            match self.extras.as_ref().map(|extras| &extras.bulk).cloned().unwrap_or_default() {
                Bulk::Open if self.steps.len() < FEWEST_STEPS_IN_BULK => Bulk::Chosen(false),
                Bulk::Open if self.keys == plan.keys => Bulk::By(self.deleted_keys().collect()),
                settled => settled,
            };
        std::mem::replace(self, plan).finish(cache);
    }

    /// Tells each overlay whether its steps could leave notes. That depends on nothing that an intent can lose.
    #[inline]
    pub(super) fn note_sharing(&self, overlays: &mut Overlays, cache: &Cache) {
        let has_tail = |id: KeyId| cache[id].meta.kind.tail().is_some();
        if !self.keys.iter().any(|&id| has_tail(id)) {
            return;
        }
        let mut members = Vec::from_iter(self.keys.iter().map(|_| Members::default()));
        for ((step, id), &place) in self.steps_with_keys().zip(&self.places) {
            if has_tail(id) {
                members[place as usize].include(&step.op, &cache[id]);
            }
        }
        overlays.iter_mut().zip(members).for_each(|(overlay, it)| overlay.sharing = it.sharing());
    }

    /// What the writes to the keys that it lends may log and record.
    #[inline]
    pub(super) fn room_for_late_writes(&self) -> usize {
        let is_written = |usage: Option<Use>| usage.is_some_and(|usage| usage != Use::Read);
        let lends = self.has_script_ops() && self.steps.iter().any(|step| is_written(step.loan()));
        usize::from(lends) * MAX_LATE_CHANGE_BYTES
    }

    /// At least what the rows of this evaluation take in the log.
    pub fn logged_bytes(&self, evaluation: &Evaluation, cache: &Cache) -> usize {
        self.changed_bytes(evaluation, false, cache)
    }

    /// The most [logged bytes](Plan::logged_bytes) that the commit of this evaluation of a Prepare may have.
    pub fn most_logged_bytes(&self, evaluation: &Evaluation, cache: &Cache) -> usize {
        most_logged_bytes(self.logged_bytes(evaluation, cache), self.steps.len())
            + self.room_for_late_writes()
    }
}

/// The most that a commit may log for so many steps, of which the Prepare measured so many bytes.
pub fn most_logged_bytes(measured: usize, steps: usize) -> usize {
    measured + steps * GROWTH_PER_STEP + MAX_MERGE_BYTES.get()
}

fn is_bulk(deleted: impl Iterator<Item = KeyId>, cache: &Cache) -> bool {
    let loaded = deleted.filter(|&id| !cache.is_huge(id));
    loaded.map(|id| need::memory_for_all(&cache[id].value)).sum::<usize>()
        > BULK_DELETION_BYTES.get()
}
