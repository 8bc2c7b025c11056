//! Checking that a commit logs no more than its [vote](crate::eval::plan::vote) has measured.
//!
//! One that does must be applied all the same, so it is only noted, and fails the simulator and the tests.

use tallyport_model::{consistency::Consistency, verify};

use super::{Intent, Intents};

impl Intents {
    /// Takes the size of a commit that was replayed by its plan. A draft's are all small.
    pub(in crate::txn) fn note_replayed(&mut self, intent: &Intent, logged: usize) {
        if let Some(most) = intent.most_logged.filter(|&most| logged > most) {
            self.overrun.get_or_insert((intent.holder.owner.attempt, logged, most));
        }
    }

    pub fn verify_commits(&self) -> Consistency {
        let Some((attempt, logged, most)) = self.overrun else { return Ok(()) };
        verify!(logged <= most, "{attempt:?} logged {logged} bytes, and had voted for {most}");
        Ok(())
    }
}
