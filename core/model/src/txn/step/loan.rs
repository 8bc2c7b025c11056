//! Keys that participants *lend* to the anchor, so that a script across shards can run there.
//!
//! A [`ScriptOp::Lend`] locks a small key as any step of an intent does, and its output is a copy of the
//! key. The anchor runs the script on those copies and on its own keys, which it never holds across a
//! round. What the script writes to the copies is logged with the decision, as [`LateWrites`]. Whoever
//! tells a participant of the commit gives it those, and it applies them as part of its intent.

use serde::{Deserialize, Serialize};

use super::{OutputRef, Outputs, OutputsRef, ScriptOp, Step, StepsRef};
use crate::Blob;

/// A script borrows no more keys than this.
pub const MAX_LOANS: usize = 32;

/// What a script is expected to do with a key. The later ones allow all that the earlier ones do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Use {
    /// It only reads it, so many can borrow it at once.
    Read,
    /// It only adds to it unseen, or names fields or members. Runs in sessions could share it.
    Share,
    /// It needs the key to itself, wherever it runs.
    Own,
}

impl Step {
    /// What its key is lent for, if it is a [`ScriptOp::Lend`].
    pub fn loan(&self) -> Option<Use> {
        if let ScriptOp::Lend(usage) = self.script_op()? { Some(*usage) } else { None }
    }
}

/// The flat steps that a script has made on the keys of all of its lenders. None of them can fail.
///
/// For each [`DelegatedWrite`](super::DelegatedWrite) there is also a guard, which says what it replaces.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateWrites(Blob);

impl LateWrites {
    /// A copy of these steps.
    pub fn new(steps: StepsRef) -> LateWrites {
        LateWrites(Blob::new(steps.as_bytes()))
    }

    /// These steps, and then those.
    pub fn and(&self, later: &LateWrites) -> LateWrites {
        LateWrites(Blob::new(&[&*self.0, &*later.0].concat()))
    }

    /// The steps, in the order in which the script made them, unless they are malformed.
    pub fn steps(&self) -> Option<StepsRef<'_>> {
        StepsRef::check(&self.0).ok()
    }

    /// How many bytes they take.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// What the anchor records and answers: these, and then the transaction's outputs.
    #[cold]
    pub fn before(&self, outputs: OutputsRef) -> Outputs {
        let mut all = Outputs::with_capacity(self.0.len() + outputs.as_bytes().len() + 4);
        all.push(OutputRef::Steps(&self.0));
        all.append(outputs);
        all
    }

    /// The reverse of [`LateWrites::before`], for the outputs of any commit.
    #[inline]
    pub fn split_from(outputs: OutputsRef<'_>) -> (Option<Box<LateWrites>>, OutputsRef<'_>) {
        #[cold]
        fn split(outputs: OutputsRef<'_>) -> (Option<Box<LateWrites>>, OutputsRef<'_>) {
            let (first, rest) = outputs.split_at(1);
            let Some(OutputRef::Steps(steps)) = first.first() else { return (None, outputs) };
            (Some(Box::new(LateWrites(Blob::new(steps)))), rest)
        }
        if outputs.begins_with_steps() { split(outputs) } else { (None, outputs) }
    }
}
