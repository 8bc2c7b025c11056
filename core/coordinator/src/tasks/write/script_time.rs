//! Whether a leader may tell `TIME` to the scripts of a transaction across shards.
//!
//! An anchor tells the time while the attempt holds all of its other keys, so that time is in order on every
//! one of them. A participant orders its time with the commits on its own keys alone, which is enough only
//! if the rest of the transaction has no order. Otherwise a session must tell the time.

use tallyport_model::{
    Timestamp,
    step::{Op, Reach, ScriptOp, Step, StepRef, Traits},
};

use super::Write;

impl Write {
    /// The only part that has scripts or what they expand into, if there is just one.
    pub(super) fn part_with_scripts(&self) -> Option<usize> {
        let has_script =
            |&index: &usize| self.parts[index].summary.traits.intersects(Traits::SCRIPT);
        let mut parts = (0..self.parts.len()).filter(has_script);
        parts.next().filter(|_| parts.next().is_none())
    }

    /// Call this once the anchor has been chosen.
    #[cold]
    pub(super) fn withhold_unordered_time(&mut self) {
        let own = self.part_with_scripts();
        if own == Some(self.anchor) || self.lending.is_some() {
            return;
        }
        let parts = &self.parts;
        let steps_of = |index: usize| parts.steps(&parts[index]).iter().map(StepRef::to_step);
        let needs_order = |step: Step| {
            // mutant: clause_on_field_orders_time
            let stamps = !matches!(step.reach(), Reach::Nothing | Reach::Adds(_));
            stamps || step.has_order() || step.script().is_some()
        };
        let has_script = |&index: &usize| steps_of(index).any(|it| it.script().is_some());
        let Some(own) = own.or_else(|| (0..parts.len()).find(has_script)) else { return };
        if !(0..parts.len()).any(|index| index != own && steps_of(index).any(needs_order)) {
            return;
        }
        self.parts.edit_steps(|step| {
            if let Op::Script(op) = &mut step.op
                && let ScriptOp::Run(script) = &mut **op
            {
                script.wall = Timestamp(0);
            }
        });
    }
}
