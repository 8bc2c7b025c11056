//! Looking a few inputs ahead, so that their keys can be [fetched](Prefetch) together.

use tallyport_model::{Endpoint, Envelope, Message};
use tallyport_shard::Prefetch;

use super::Worker;
use crate::{Input, replica::Replica};

impl Worker {
    /// The most inputs that one [`Worker::prefetch`] looks at.
    pub const PREFETCH_INPUTS: usize = 32;

    /// Fetches the keys of the first few inputs that are about to be handled, and returns how many those
    /// are. `None` stands for anything else in the caller's queue. Calling it is optional.
    pub fn prefetch<'a>(&self, inputs: impl Iterator<Item = Option<&'a Input>>) -> usize {
        let (mut prefetch, mut count) = (Prefetch::default(), 0);
        for input in inputs.take(Worker::PREFETCH_INPUTS) {
            count += 1;
            if let Some(Input::Envelope(Envelope { message: Message::Bundle(all), .. })) = input {
                for (_, shard, message) in all {
                    if let Message::Shard(message) = message
                        && let Some(leader) =
                            self.replica_set.get(*shard).and_then(Replica::shard_leader)
                    {
                        prefetch.add_message(leader, message);
                    }
                }
            }
            if let Some(Input::Envelope(Envelope {
                message: Message::Coordinator(reply), ..
            })) = input
            {
                self.ctx.coordinator_host.coordinator.prefetch(reply);
            }
            if let Some(Input::Envelope(Envelope { to, message, .. })) = input
                && let (Endpoint::Group(shard), Message::Shard(message)) = (to.endpoint, message)
                && let Some(leader) = self.replica_set.get(shard).and_then(Replica::shard_leader)
            {
                prefetch.add_message(leader, message);
                if prefetch.is_full() {
                    break;
                }
            }
        }
        prefetch.run();
        count
    }

    /// Takes all that the worker has sent to itself, in order.
    pub(super) fn take_local_inputs(&mut self) {
        while self.ctx.router.has_local() {
            for _ in 0..self.prefetch(self.ctx.router.local().map(Some)) {
                let input = self.ctx.router.next_local().expect("it was counted");
                self.dispatch(input);
            }
        }
        self.ctx.router.rewind_local();
    }
}
