//! Gray failures: a machine that is slow but not dead, under a steady load. If the degradation is
//! one that always does harm, the machine must lose its leaderships within [`EVICT_WITHIN`].

use std::time::Duration;

use tallyport_model::{
    GroupId,
    event::{Event, MoveReason},
    placement::{AdminAnswer, AdminRequest},
    request::Request,
};

use crate::{
    bandwidth::Capacity,
    disk::Lane,
    faults::single::read,
    network::Impairment,
    promise::{Verdict, ensure},
    rng::{millis, seconds},
    run::Run,
    steps::add,
    trace::say,
};

pub const EVICT_WITHIN: Duration = seconds(5);
const STUTTER_EVERY: Duration = millis(250);

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Degradation {
    /// The process is stopped for 200 ms of every 250.
    Stutter,
    /// All that it sends is 100 ms late.
    Delay,
    /// 5% of the packets to and from it are lost.
    Loss,
    /// Its links carry this many bytes a second each way.
    Throttle(u64),
    /// Each sync of its log takes 50 ms.
    Disk,
}

/// An open-loop load from clients that are connected to every machine but the slow one.
#[derive(Clone, Copy)]
pub struct Traffic {
    /// One transaction on two shards, and one read of two, arrive this often.
    pub every: Duration,
    pub degraded: Option<(usize, Degradation)>,
}

impl Run {
    /// One machine becomes slow while nothing else fails, and must soon lead nothing.
    pub fn degrade_a_machine(&mut self) -> Verdict {
        if !self.cluster.tolerates_a_failure() {
            return Ok(());
        }
        // Only a minority may be called slow, so an earlier verdict must first have lapsed.
        self.await_no_slow_node()?;
        let Some(&(victim, _)) = self.cluster.leaders().get(&GroupId(0)) else { return Ok(()) };
        let always_harmful = [Degradation::Stutter, Degradation::Delay, Degradation::Disk];
        // These slow a machine only if it has enough traffic, which depends on the seed.
        let others = [Degradation::Loss, Degradation::Throttle(20_000)];
        let degradation = self.rng.pick(&[&always_harmful[..], &others].concat());
        say!(self.cluster, "== single fault: m{victim} is degraded by {degradation:?}");
        self.run_clients_for(seconds(3));
        self.offer(
            Traffic { every: millis(50), degraded: Some((victim, degradation)) },
            EVICT_WITHIN,
        )?;
        let led = self.groups_led_by(victim);
        if let Degradation::Throttle(_) = degradation {
            // What was queued at the old speed would otherwise hold up the cured link for minutes.
            self.cluster.flush_network();
        }
        let may_lead = others.contains(&degradation);
        ensure!(
            led.is_empty() || may_lead,
            SlowNodeEvicted,
            "with {degradation:?}, m{victim} leads {led:?}"
        );
        Ok(())
    }

    /// Under a steady load, a leader's machine is denied its core for too briefly at a time to be called slow.
    /// This ends once the planner has begun to relieve it, or has had the time to.
    pub fn weaken_until_relieved(&mut self) -> Verdict {
        let Some(&(victim, _)) = self.cluster.leaders().get(&GroupId(0)) else { return Ok(()) };
        say!(self.cluster, "== m{victim} is weak");
        let (seen, end) = (self.cluster.events.len(), self.cluster.now + seconds(5));
        let every = millis(24) / u32::from(self.cluster.setup.shards.max(2));
        let is_relief = |(.., event): &(_, _, Event)| {
            matches!(event, Event::PreferredLeaderChanged { reason: MoveReason::Queueing, .. })
        };
        while self.cluster.now < end && !self.cluster.events[seen..].iter().any(is_relief) {
            let process = &mut self.cluster.machines[victim].process;
            process.iter_mut().for_each(|process| process.pause(self.cluster.now + millis(29)));
            self.offer(Traffic { every, degraded: None }, millis(32))?;
        }
        Ok(())
    }

    fn await_no_slow_node(&mut self) -> Verdict {
        self.eventually(|run| {
            let asked = run.rng.pick(&run.cluster.running());
            Ok(match run.ask(asked, AdminRequest::Status)? {
                Some(AdminAnswer::Status(it)) if it.nodes.iter().all(|node| !node.slow) => None,
                answer => Some(format!("a node is still slow: {answer:?}")),
            })
        })
    }

    pub fn groups_led_by(&self, machine: usize) -> Vec<GroupId> {
        let leaders = self.cluster.leaders().into_iter();
        leaders.filter(|(_, (leader, _))| *leader == machine).map(|(group, _)| group).collect()
    }

    /// Runs the traffic for this long, with its machine degraded throughout.
    pub fn offer(&mut self, Traffic { every, degraded }: Traffic, length: Duration) -> Verdict {
        let (mut next_stutter, end) = (self.cluster.now, self.cluster.now + length);
        let impairments = self.cluster.network.impairments.clone();
        if let Some((machine, degradation)) = degraded {
            self.impair(machine, degradation, length);
        }
        while self.cluster.now < end {
            if let Some((machine, Degradation::Stutter)) = degraded
                && self.cluster.now >= next_stutter
                && let Some(process) = &mut self.cluster.machines[machine].process
            {
                process.pause(self.cluster.now + STUTTER_EVERY * 4 / 5);
                next_stutter = self.cluster.now + STUTTER_EVERY;
            }
            let mut healthy = self.cluster.running();
            healthy.retain(|&machine| degraded.is_none_or(|(degraded, _)| machine != degraded));
            for request in self.write_and_read() {
                self.cluster.request(self.rng.pick(&healthy), request);
            }
            self.pass(every)?;
        }
        self.cluster.network.impairments = impairments;
        Ok(())
    }

    fn write_and_read(&mut self) -> [Request; 2] {
        let shards = usize::from(self.cluster.setup.shards);
        let [a, b, c, d] = [(); 4].map(|()| {
            let shard = GroupId(self.rng.below(shards) as u16);
            self.unused_key(shard)
        });
        let steps = [a, b].map(|key| add(&key, None, 1)).to_vec();
        [Request::Write { steps: steps.into(), idempotency_key: None }, read(&[c, d])]
    }

    fn impair(&mut self, machine: usize, degradation: Degradation, length: Duration) {
        let (outbound, inbound) = match degradation {
            Degradation::Stutter => return,
            Degradation::Disk => {
                let until = self.cluster.now + length;
                return self.cluster.machines[machine].disk.slow_down(Lane::Log, millis(50), until);
            }
            Degradation::Delay => (Impairment::Delay(millis(100)), None),
            Degradation::Loss => (Impairment::Loss(0.05), Some(Impairment::Loss(0.05))),
            Degradation::Throttle(bytes_per_second) => {
                let narrow = Impairment::Narrow(Capacity { bytes_per_second, ..Capacity::FAST });
                (narrow, Some(narrow))
            }
        };
        let impairments = &mut self.cluster.network.impairments;
        for other in 0..self.cluster.machines.len() {
            impairments.insert((machine, other), outbound);
            impairments.extend(inbound.map(|inbound| ((other, machine), inbound)));
        }
    }
}
