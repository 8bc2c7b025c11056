//! Partial network partitions as a single fault: some links between machines fail, and the cluster
//! must keep serving every shard through every node.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    GroupId,
    placement::{AdminAnswer, AdminRequest, Status},
    request::{Answer, Outcome, Request},
    step::Op,
};

use crate::{
    promise::{Promise, Verdict, Violation, ensure},
    rng::{millis, seconds},
    run::Run,
    setup::client_address,
    steps::{answered, set},
    trace::say,
};

/// How soon after a link fails every node must serve again.
const SERVE_WITHIN: Duration = seconds(5);
/// How soon after a link mends nothing may take a longer way than the layout's any more.
const DIRECT_WITHIN: Duration = seconds(3);

/// Links that carry nothing, each from its first machine to its second.
type Cuts = BTreeSet<(usize, usize)>;

impl Run {
    /// Promise 4. Links break under load, in one direction or both, but every node still reaches a
    /// majority. Every node must then serve transactions that span all shards.
    pub fn break_links(&mut self) -> Verdict {
        say!(self.cluster, "== single fault: broken links");
        let most = self.rng.pick(&[1, 1, 3, usize::MAX]);
        let cuts = self.draw_cuts(most);
        let Some(&(end, _)) = cuts.first() else { return Ok(()) };
        let began = self.cluster.now;
        self.run_clients_for(millis(800));
        self.pass(millis(300))?;
        say!(self.cluster, "== links break: {cuts:?}");
        self.cluster.network.cuts.extend(&cuts);
        if self.rng.chance(0.3) {
            self.power_off(end, Duration::ZERO);
        }
        self.pass(SERVE_WITHIN)?;
        for machine in self.cluster.running() {
            self.expect_true_status(machine, &cuts)?;
            self.expect_service(machine, &self.cluster.running())?;
        }
        let shards: Vec<_> = (0..self.cluster.setup.shards).map(GroupId).collect();
        self.check_keys_in_use(began, &shards, &self.cluster.running())?;
        self.mend_links()
    }

    /// As many as `most` broken links, which leave every machine in touch with a majority.
    fn draw_cuts(&mut self, most: usize) -> Cuts {
        let machines = self.cluster.running();
        let mut pairs: Vec<_> =
            machines.iter().flat_map(|&a| machines.iter().map(move |&b| (a, b))).collect();
        pairs.retain(|(a, b)| a != b);
        self.rng.shuffle(&mut pairs);
        let (mut cuts, mut broken) = (Cuts::new(), 0);
        for (a, b) in pairs {
            let has_slack = |end: usize| {
                let reached = machines.iter().filter(|&&other| !is_broken(&cuts, end, other));
                2 * (reached.count() - 1) > machines.len()
            };
            if broken < most && !is_broken(&cuts, a, b) && has_slack(a) && has_slack(b) {
                broken += 1;
                cuts.insert((a, b));
                cuts.extend(self.rng.chance(0.5).then_some((b, a)));
            }
        }
        cuts
    }

    /// Writes a key on every shard in one transaction, and reads them back through one of `readers` too,
    /// which needs the intents to be resolved. Neither gets a second try at the default `gc_delay`.
    pub fn expect_service(&mut self, machine: usize, readers: &[usize]) -> Verdict {
        let shards = (0..self.cluster.setup.shards).map(GroupId);
        let keys: Vec<_> = shards.map(|shard| self.unused_key(shard)).collect();
        let steps = keys.iter().map(|key| set(key, None, "x".into())).collect();
        let write = Request::Write { steps, idempotency_key: None };
        let answer = self.call_unless_forgotten(machine, write, GroupId(0))?;
        let committed = matches!(answer, Some(Answer::Final(Outcome::Committed { .. })));
        ensure!(committed, MajorityServes, "a write through m{machine} gets {answer:?}");
        for reader in [machine, self.rng.pick(readers)] {
            let steps = keys.iter().map(|key| answered(key, Op::Get { field: None })).collect();
            let answer = self.call(reader, Request::Read(steps))?;
            let served = matches!(answer, Some(Answer::Snapshot { .. }));
            ensure!(served, MajorityServes, "a read through m{reader} gets {answer:?}");
        }
        Ok(())
    }

    /// `status` must find every node up, and list all of this machine's broken links and no good one.
    fn expect_true_status(&mut self, machine: usize, cuts: &Cuts) -> Verdict {
        // The first status request may be the first use of a link, and so what finds it broken.
        let first = self.status_through(machine)?;
        ensure!(first.nodes.iter().all(|it| it.up), MajorityServes, "m{machine} says {first:?}");
        let (status, running) = (self.status_through(machine)?, self.cluster.running());
        for (a, b) in running.iter().flat_map(|&a| running.iter().map(move |&b| (a, b))) {
            let mut ends = [a, b].map(client_address);
            ends.sort();
            let (listed, broken) = (status.broken_links.contains(&ends), is_broken(cuts, a, b));
            let is_right =
                listed == broken || broken && (a != machine || !self.cluster.are_neighbours(a, b));
            ensure!(is_right, Recovers, "of m{a} and m{b}, m{machine} says {status:?}");
        }
        Ok(())
    }

    pub fn mend_links(&mut self) -> Verdict {
        say!(self.cluster, "== links mend");
        self.cluster.network.cuts.clear();
        self.pass(DIRECT_WITHIN)?;
        let before = self.relayed();
        self.cluster.longest_ways = Some(Default::default());
        let machine = self.rng.pick(&self.cluster.running());
        self.expect_true_status(machine, &Cuts::new())?;
        self.expect_service(machine, &self.cluster.running())?;
        for ((a, b), hops) in self.cluster.longest_ways.take().unwrap_or_default() {
            let least = self.cluster.distance(a, b);
            ensure!(
                Some(hops) <= least,
                Recovers,
                "m{a} reaches m{b} by {hops} links, and not {least:?}"
            );
        }
        // In a mesh, that goes for the frames that never arrive too.
        let running = self.cluster.running();
        let is_linked =
            |&a: &usize| running.iter().all(|&b| a == b || self.cluster.are_neighbours(a, b));
        let is_mesh = running.iter().all(is_linked);
        ensure!(
            self.relayed() == before || !is_mesh,
            Recovers,
            "messages are relayed around a good link"
        );
        Ok(())
    }

    pub fn status_through(&mut self, machine: usize) -> Result<Box<Status>, Violation> {
        match self.ask(machine, AdminRequest::Status)? {
            Some(AdminAnswer::Status(status)) => Ok(status),
            other => Err(Promise::Answered.broken(format!("status gets {other:?}"))),
        }
    }

    /// How many messages the running nodes have forwarded for others.
    pub fn relayed(&self) -> u64 {
        let processes = self.cluster.machines.iter().filter_map(|it| it.process.as_ref());
        processes.map(|process| process.wires.transport.counts().relayed).sum()
    }
}

fn is_broken(cuts: &Cuts, a: usize, b: usize) -> bool {
    cuts.contains(&(a, b)) || cuts.contains(&(b, a))
}
