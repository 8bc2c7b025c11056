//! Asks a few other nodes for the [wall time](tallyport_model::wall_time), and tells the workers.
//!
//! A node goes on asking those that answer, in the [rounds](next_round) of the slow-node detector.
//! While fewer than two other machines do, it also asks the nodes with which it shares a group, so a
//! leader that has a majority soon has a second clock, and the other members too. It takes a few of
//! each in turn, at a rate that is the same in a cluster of any size. While no other kernel answers
//! the planner's node, it asks one more member in each round, so that the map can say if there is any.

mod machines;

use std::collections::BTreeSet;

use tallyport_model::{
    Address, Endpoint, Instant, Message, NodeId, Timestamp, coverage,
    transport::{self, TokenBucket},
    wall_time::{self, Kernel, MAX_ROUND_TRIP, Reading, Witnesses},
};
use tallyport_placement::{PlacementView, slow_nodes::next_round};

use self::machines::Machines;
use crate::{
    limits::wall_clocks::{
        LEAST_INTERVAL, NEIGHBOURS_PER_ROUND, QUESTIONS, ROUNDS_BEFORE_GOING_ON, URGENT_INTERVAL,
        WITNESSES_NEEDED,
    },
    router::Router,
    worker_message::SupervisorCommand,
};

pub(crate) struct WallClocks {
    witnesses: Witnesses,
    machines: Machines,
    kernel: Kernel,
    /// The rounds since another machine last answered.
    unanswered_rounds: u32,
    /// The members that share a group with this node, and all the others.
    neighbours: Vec<NodeId>,
    strangers: Vec<NodeId>,
    next_neighbour: usize,
    next_stranger: usize,
    next_surveyed: usize,
    /// Each stranger costs a new connection, so a very large cluster asks them only now and then.
    strangers_due: Instant,
    questions: TokenBucket,
    /// Added to the instant of each question, so that no answer to an earlier process fits.
    token_offset: u64,
    /// The witnesses that have answered since they were last asked out of turn, and when that was.
    answered: BTreeSet<NodeId>,
    last_extra_round: Instant,
    last_round: Instant,
    next_round: Option<Instant>,
    /// Whether the workers have been told where their hybrid clocks start.
    has_started: bool,
}

impl WallClocks {
    pub fn new(node: NodeId, kernel: Kernel, seed: u64) -> WallClocks {
        let (witnesses, neighbours, strangers, last_round, next_round) = Default::default();
        let next_stranger = seed as u16 as usize;
        WallClocks {
            witnesses,
            machines: Machines::new(node, kernel),
            kernel,
            unanswered_rounds: 0,
            neighbours,
            strangers,
            next_neighbour: next_stranger,
            next_stranger,
            next_surveyed: 0,
            strangers_due: Instant(0),
            questions: QUESTIONS,
            token_offset: seed,
            answered: BTreeSet::new(),
            last_extra_round: Instant(0),
            last_round,
            next_round,
            has_started: false,
        }
    }

    pub fn set_view(&mut self, view: &PlacementView, router: &mut Router) {
        self.machines.set_map(&view.map);
        let members = view
            .map
            .members
            .iter()
            .filter(|(node, member)| **node != router.node && !member.role.is_gone());
        let groups = view.replica_assignments.iter().map(|it| it.group);
        let sharers: BTreeSet<_> = groups.flat_map(|group| view.map.nodes_of(group)).collect();
        let (neighbours, strangers): (Vec<_>, _) =
            members.map(|(&node, _)| node).partition(|node| sharers.contains(node));
        let is_alone = neighbours.is_empty() && strangers.is_empty();
        (self.neighbours, self.strangers) = (neighbours, strangers);
        if is_alone != self.witnesses.is_alone {
            self.witnesses.note_time(router.clock.own_wall(), router.clock.wall_instant());
            self.witnesses.is_alone = is_alone;
            self.publish(router);
        }
        self.next_round = (!is_alone).then(|| self.next_round.unwrap_or(router.now()));
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_round
    }

    /// If the node `surveys` the members, this returns whether they have several machines, when the
    /// shard map is known to be wrong about that.
    pub fn tick(&mut self, surveys: bool, router: &mut Router) -> Option<bool> {
        let (now, own) = (router.clock.wall_instant(), router.clock.own_wall());
        let due = self.next_round.as_mut()?;
        let has_witness = router.clock.has_witness();
        let after = |last| if has_witness { next_round(last) } else { last + URGENT_INTERVAL };
        *due = after(self.last_round).min(*due).max(self.questions.ready_at());
        if now < *due {
            return None;
        }
        (self.last_round, *due) = (now, after(now));
        self.unanswered_rounds = self.unanswered_rounds.saturating_add(1);
        let mut asked: BTreeSet<_> = self.witnesses.fresh(own, now).collect();
        if asked.len() < WITNESSES_NEEDED {
            let may_find_more = asked.len() < self.machines.others();
            asked.extend(in_turn(&self.neighbours, &mut self.next_neighbour, NEIGHBOURS_PER_ROUND));
            if may_find_more && now >= self.strangers_due {
                asked.extend(in_turn(&self.strangers, &mut self.next_stranger, WITNESSES_NEEDED));
                self.strangers_due = now + 2 * transport::patience(self.strangers.len());
            }
        }
        if surveys
            && !self.witnesses.fresh(own, now).any(|it| self.machines.differ(it, router.node))
        {
            let members = [&self.neighbours[..], &self.strangers].concat();
            asked.extend(in_turn(&members, &mut self.next_surveyed, 1));
        }
        let token = now.0.wrapping_add(self.token_offset);
        let question = wall_time::Message::Ask { token, askers: own.0 };
        for node in asked {
            self.questions.reserve(now);
            send(node, question, router);
        }
        surveys.then(|| self.machines.correction())?
    }

    /// Asks the witnesses out of turn. Each such question is paid for by an answer, so these cannot
    /// fill the network either.
    pub fn ask_again(&mut self, router: &mut Router) {
        let (now, own) = (router.clock.wall_instant(), router.clock.own_wall());
        if now - self.last_extra_round < LEAST_INTERVAL {
            return;
        }
        self.last_extra_round = now;
        let token = now.0.wrapping_add(self.token_offset);
        for node in self.witnesses.fresh(own, now).filter(|node| self.answered.remove(node)) {
            send(node, wall_time::Message::Ask { token, askers: own.0 }, router);
        }
    }

    /// `stamp` is the sender's hybrid clock.
    pub fn receive(
        &mut self,
        from: Address,
        stamp: Timestamp,
        message: wall_time::Message,
        router: &mut Router,
    ) {
        use wall_time::Message::{Ask, Tell};
        let (token, askers, theirs, kernel) = match message {
            Ask { token, askers } => return self.answer(from, token, askers, router),
            Tell { token, askers, own, kernel } => (token, askers, own, kernel),
        };
        let (node, now) = (from.node, router.clock.wall_instant());
        let asked = Instant(token.wrapping_sub(self.token_offset));
        let is_prompt = asked <= now && now - asked <= MAX_ROUND_TRIP;
        if is_prompt && node != router.node && self.machines.is_member(node) {
            self.machines.note_kernel(node, kernel);
            let (time, own_when_asked) = (Timestamp(theirs), Timestamp(askers));
            self.count(Reading { node, time, stamp, asked, own_when_asked, answered: now }, router);
        }
    }

    fn answer(&self, asker: Address, token: u64, askers: u64, router: &mut Router) {
        let own = router.clock.own_wall().0;
        let answer = match asker.endpoint {
            // A coordinator asks whether its machine has slept, which this node would not know either.
            Endpoint::Coordinator(_) if self.machines.share_clock(asker.node, router.node) => {
                return;
            }
            _ => wall_time::Message::Tell { token, askers, own, kernel: self.kernel },
        };
        router.send(Endpoint::Agent, asker, Message::WallTime(answer));
    }

    /// Gives the reading its machine's one vote.
    fn count(&mut self, reading: Reading, router: &mut Router) {
        let (now, own) = (router.clock.wall_instant(), router.clock.own_wall());
        let WallClocks { machines, witnesses, .. } = self;
        let is_companion = |node| machines.share_clock(node, router.node);
        witnesses.forget(|it| !machines.is_member(it) || is_companion(it));
        if !is_companion(reading.node) {
            self.unanswered_rounds = 0;
            witnesses.add_shared(reading, own, |it| machines.share_clock(it, reading.node));
            self.answered.insert(reading.node);
        } else if self.unanswered_rounds >= ROUNDS_BEFORE_GOING_ON {
            coverage::reached("only nodes on the same machine tell the time");
            witnesses.set_companion(reading);
        }
        self.answered.retain(|&it| self.witnesses.fresh(own, now).any(|one| one == it));
        self.publish(router);
    }

    fn publish(&mut self, router: &mut Router) {
        self.witnesses.own_kernel = self.machines.has_several_kernels().then_some(self.kernel);
        let mut start = None;
        if !self.has_started {
            router.clock.set_witnesses(self.witnesses.clone());
            self.has_started = router.clock.has_witness();
            start = self.has_started.then(|| router.clock.agreed_start());
        }
        router.tell_workers(SupervisorCommand::Witnesses(self.witnesses.clone(), start));
    }
}

/// At most `count` of `nodes`, going on from where the last call stopped.
fn in_turn(nodes: &[NodeId], next: &mut usize, count: usize) -> impl Iterator<Item = NodeId> {
    (0..nodes.len().min(count)).map(move |_| {
        *next = (*next + 1) % nodes.len();
        nodes[*next]
    })
}

fn send(node: NodeId, message: wall_time::Message, router: &mut Router) {
    let to = Address { node, endpoint: Endpoint::Agent };
    router.send(Endpoint::Agent, to, Message::WallTime(message));
}
