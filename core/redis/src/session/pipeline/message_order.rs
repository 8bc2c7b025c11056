//! One connection's messages are published in the order of its commands.
//!
//! Commands with IDs overlap, and a script is found to publish only once it has run. So a command that is about
//! to commit with messages waits for every earlier one that has scripts.

use tallyport_model::{coverage, request::Request};

use super::Pipeline;
use crate::{api::Sequence, client::Client};

impl Pipeline {
    /// Makes a command wait if its next request might publish before an earlier command does, and says so.
    #[inline(always)]
    pub(super) fn holds_messages(&mut self, sequence: Sequence, client: &Client) -> bool {
        matches!(self.entry(sequence).request(), Some(Request::Publishing(..)))
            && !client.is_unordered
            && self.wait_for_scripts(sequence)
    }

    #[cold]
    fn wait_for_scripts(&mut self, sequence: Sequence) -> bool {
        let mut earlier = self.entries.range_mut(..(sequence - self.first) as usize);
        let Some(last) = earlier.rfind(|it| it.awaited.is_some() && it.has_scripts) else {
            return false;
        };
        coverage::reached("a pipelined command waits to publish after an earlier one");
        last.rare().dependents.push(sequence);
        self.entry(sequence).blockers += 1;
        true
    }
}
