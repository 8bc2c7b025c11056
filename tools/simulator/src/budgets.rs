//! Checks that leaders' caches, replicas' logs and coordinators' requests stay within their memory.

use std::collections::BTreeSet;

use tallyport_model::{
    request::Request,
    step::{MAX_VALUE_BYTES, Op},
};

use crate::{
    cluster::Cluster,
    history::Call,
    machine::{Process, Thread},
    promise::{Verdict, ensure},
    rng::millis,
    run::Run,
    steps::set,
    trace::say,
};

/// What a busy leader may hold beyond its budget: 4 MiB of old versions, and the keys that are in
/// use or not yet stored, which at worst are all the keys of the largest workload.
const BUSY_LEADER_ALLOWANCE: usize = 12 << 20;
/// A worker has a sixth of its memory again for log entries, and never less than this.
const LEAST_FOR_LOGS: usize = 2 << 20;
/// A replica may pass its share of that by one entry, and the largest workload's are smaller.
const LARGEST_ENTRY: usize = 4 << 20;
/// A request with fewer bytes of values than this need not be counted against any budget.
const LARGE_REQUEST: usize = 64 << 10;

impl Run {
    /// Overwrites one key with more than a leader may remember, and then sends one machine more large
    /// requests at once than it may hold.
    pub fn press_on_budgets(&mut self) -> Verdict {
        say!(self.cluster, "== single fault: large values");
        let key = "flood:{0}".into();
        let overwrite = |letter: u8, length| {
            let steps = vec![set(&key, None, vec![letter; length][..].into())];
            Request::Write { steps: steps.into(), idempotency_key: None }
        };
        for letter in b'a'..=b't' {
            self.retry_until_final(overwrite(letter, MAX_VALUE_BYTES))?;
            self.pass(millis(10))?;
            self.cluster.check_budgets()?;
        }
        let machine = self.rng.pick(&self.cluster.running());
        for letter in b'a'..=b'h' {
            self.cluster.request(machine, overwrite(letter, 2 * LARGE_REQUEST));
        }
        for _ in 0..20 {
            self.pass(millis(1) / 4)?;
            self.cluster.check_budgets()?;
        }
        Ok(())
    }
}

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
            self.check_logs(index, process, LARGEST_ENTRY)?;
            // Once the turn that takes a request is over, the request is either refused or held.
            if process.threads.iter().all(|it| !it.has_input() && it.unsent.is_none()) {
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

    /// Once a worker's budget is spent, its replicas are held to even shares of it. So it holds at
    /// most the budget twice, and an entry for each shard that it leads and for one that it follows.
    /// What waits in the disk's queues is counted separately, in case a replica has miscounted.
    pub fn check_logs(&self, index: usize, process: &Process, largest_entry: usize) -> Verdict {
        let (budget, mut total) = ((self.setup.memory / 6).max(LEAST_FOR_LOGS), 0);
        for report in process.threads.iter().map(|thread| thread.worker.report()) {
            let leaders = report.replicas.iter().filter(|it| it.leading.is_some()).count();
            let (bytes, most) = (report.log_memory, 2 * budget + (leaders + 1) * largest_entry);
            ensure!(bytes <= most, WithinMemory, "a worker on m{index} holds {bytes} bytes of log");
            total += most;
        }
        let queued = self.machines[index].disk.queued_bytes();
        ensure!(queued <= total, WithinMemory, "m{index}'s disk has {queued} bytes queued");
        Ok(())
    }

    fn check_requests(&self, index: usize, process: &Process) -> Verdict {
        // A copy that has joined an earlier one holds no values.
        let joined = process.threads.iter().flat_map(|it| it.worker.joined_copies());
        let joined: BTreeSet<_> = joined.map(|ticket| ticket.0 as usize).collect();
        let calls = process.calls.keys().filter(|call| !joined.contains(call));
        let sizes = calls.map(|&call| value_bytes(&self.history.calls[call]));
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
