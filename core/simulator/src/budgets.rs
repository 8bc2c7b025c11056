//! Checks that leaders' caches and coordinators' requests stay within the memory that they are given.

use tallyport_model::step::Op;

use crate::{
    cluster::Cluster,
    history::Call,
    machine::{Process, Thread},
    promise::{Verdict, ensure},
};

/// What a busy leader may hold beyond its budget: 4 MiB of old versions, and the keys that are in
/// use or not yet stored, which at worst are all the keys of the largest workload.
const BUSY_LEADER_ALLOWANCE: usize = 12 << 20;
/// A request with fewer bytes of values than this need not be counted against any budget.
const LARGE_REQUEST: usize = 64 << 10;

impl Cluster {
    /// This must hold at every moment.
    pub fn check_budgets(&self) -> Verdict {
        for (index, process) in self.processes() {
            let replicas = process.threads.iter().flat_map(|it| it.worker.report().replicas);
            // No version is forgotten while a pin is being made.
            for shard in replicas.filter_map(|replica| replica.shard).filter(|it| it.pins == 0) {
                let (bytes, most) = (shard.cached_bytes, self.setup.memory + BUSY_LEADER_ALLOWANCE);
                ensure!(bytes <= most, WithinMemory, "a leader on m{index} caches {bytes} bytes");
            }
            // Once a worker has looked at a request, it has either refused it or is holding it.
            if process.threads.iter().all(|thread| thread.inbox.is_empty()) {
                self.check_requests(index, process)?;
            }
        }
        Ok(())
    }

    /// A cluster that is left alone must bring every worker's cache within its budget exactly.
    pub fn cache_over_budget(&self) -> Option<String> {
        self.processes().find_map(|(index, process)| {
            let bytes = process.threads.iter().map(cached_bytes).max()?;
            (bytes > self.setup.memory)
                .then(|| format!("a worker on m{index} caches {bytes} bytes"))
        })
    }

    fn check_requests(&self, index: usize, process: &Process) -> Verdict {
        let sizes = process.calls.keys().map(|&call| value_bytes(&self.history.calls[call]));
        let sizes: Vec<_> = sizes.filter(|&bytes| bytes >= LARGE_REQUEST).collect();
        // A worker may always take one request, however large.
        let budget = self.setup.tuning.coordinator.max_request_bytes;
        let most = sizes.iter().fold(budget, |most, &size| most.max(size)) * process.threads.len();
        ensure!(sizes.iter().sum::<usize>() <= most, WithinMemory, "m{index} holds {sizes:?}");
        Ok(())
    }

    fn processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        let machines = self.machines.iter().enumerate();
        machines.filter_map(|(index, machine)| Some((index, machine.process.as_ref()?)))
    }
}

fn cached_bytes(thread: &Thread) -> usize {
    let replicas = thread.worker.report().replicas.into_iter();
    replicas.filter_map(|replica| replica.shard).map(|shard| shard.cached_bytes).sum()
}

fn value_bytes(call: &Call) -> usize {
    let bytes = |op: &Op| if let Op::Set { value, .. } = op { value.len() } else { 0 };
    call.steps().iter().map(|step| bytes(&step.op)).sum()
}
