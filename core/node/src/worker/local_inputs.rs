//! Serving a turn's messages for shards in groups, so that their keys can be [fetched](Prefetch) together.

use tallyport_model::{Endpoint, Envelope, Message};
use tallyport_shard::Prefetch;

use super::Worker;
use crate::{Input, replica::Replica};

const GROUP_INPUTS: usize = 32;

impl Worker {
    /// Takes all that is queued within this worker, in order.
    pub(super) fn take_local_inputs(&mut self) {
        while self.ctx.router.has_local() {
            for _ in 0..self.prefetch_group() {
                let input = self.ctx.router.next_local().expect("it was counted");
                self.dispatch(input);
            }
        }
    }

    /// Fetches the keys of the next few inputs, and returns how many inputs those are.
    fn prefetch_group(&self) -> usize {
        let (mut prefetch, mut count) = (Prefetch::default(), 0);
        for input in self.ctx.router.local().take(GROUP_INPUTS) {
            count += 1;
            if let Input::Envelope(Envelope { to, message: Message::Shard(message), .. }) = input
                && let Endpoint::Group(shard) = to.endpoint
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
}
