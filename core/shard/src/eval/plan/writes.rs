//! What steps have been found to do, in the form that a commit takes.

use super::Plan;
use crate::{
    ids::KeyId,
    locks::LockRequest,
    mvcc::{key, overlay::Overlay},
};

/// What some steps have been found to do, and the locks under which they do so.
pub struct Writes<'a> {
    pub keys: &'a [KeyId],
    /// In the order of the keys. Any on the receipt comes last.
    pub requests: &'a [LockRequest],
    pub effects: Effects<'a>,
}

pub enum Effects<'a> {
    /// One for each lock on a key of the steps, and the flat steps in which their values lie.
    Edits(&'a [key::edits::Edit], &'a [u8]),
    /// One for each key, and the steps' plan unless they ran in a draft.
    Overlays(&'a mut [Overlay], Option<&'a Plan>),
}
