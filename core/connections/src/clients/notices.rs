//! What a table does with the notices in its [inbox](crate::inbox).

use super::Clients;
use crate::{Stream, inbox::Notice};

impl<S: Stream> Clients<S> {
    #[inline]
    pub(super) fn has_notices(&self) -> bool {
        self.load.inboxes[usize::from(self.worker)].is_flagged()
    }

    pub(super) fn take_notices(&mut self) {
        if !self.has_notices() {
            return;
        }
        for notice in self.load.inboxes[usize::from(self.worker)].take() {
            match notice {
                Notice::FirstInLine(key) if self.connections.contains(key) => {
                    self.schedule_flush(key)
                }
                Notice::FirstInLine(_) => {}
            }
        }
    }
}
