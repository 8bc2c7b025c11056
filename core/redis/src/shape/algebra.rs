//! Unions, intersections and differences, worked out on the node that was asked.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyport_model::step::Output;

use super::pairs;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algebra {
    Union,
    Inter,
    Diff,
}

impl Algebra {
    pub fn of(self, sets: &[Output]) -> BTreeSet<&[u8]> {
        let mut sets = sets.iter().map(|set| pairs(set).map(|(member, _)| member).collect());
        let mut result: BTreeSet<_> = sets.next().unwrap_or_default();
        for set in sets {
            match self {
                Algebra::Union => result.extend(set),
                Algebra::Inter => result.retain(|member| set.contains(member)),
                Algebra::Diff => set.iter().for_each(|member| _ = result.remove(member)),
            }
        }
        result
    }
}
