//! Calls of [scripts](crate::scripts), on the keys that everything else uses.

use tallyport_model::Blob;

use super::Workload;
use crate::{
    scripts::{ARGUMENTS, LOOK, PAY, SWAP},
    statement::Command,
};

impl Workload {
    pub(super) fn script(&mut self) -> Command {
        self.call_of_script(false)
    }

    pub(super) fn call_of_script(&mut self, is_clause: bool) -> Command {
        let source = self.rng.pick(&[PAY, PAY, PAY, SWAP, SWAP, LOOK]);
        let [(from, from_field), (to, to_field)] = [(); 2].map(|()| match self.rng.below(4) {
            0 | 1 if self.features.hot_counters && source == PAY => self.counter(),
            0 if self.features.expiry && source != PAY => (self.fleeting_key(), None),
            _ => self.any_place(),
        });
        let (keys, undeclared) = match self.rng.chance(0.6) {
            true => (vec![from, to], Blob::default()),
            false => (vec![from], to),
        };
        let mut words = vec![source.into(), (keys.len() as i64).into()];
        words.extend(keys);
        words.extend(is_clause.then(|| Blob::from(ARGUMENTS as i64)));
        words.extend([from_field, to_field].map(Option::unwrap_or_default));
        let turns = if self.rng.chance(0.03) { 5000 } else { 0 };
        words.extend([self.rng.between(1, 5).into(), turns.into(), undeclared]);
        Command::new(if source == LOOK && !is_clause { "EVAL_RO" } else { "EVAL" }, words)
    }
}
