//! What worker 0 does for the whole node. It runs the placement agent and the slow-node detector, gives every worker each new
//! view, and gathers their bulletins to decide when the node has drained.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    Address, Instant, Message, NodeId, Place,
    codec::Malformed,
    disk::{DiskRequest, Recovered},
    health,
    link::{self, RelayPath},
};
use tallyport_placement::{
    self as placement, Agent,
    slow_nodes::{self, Detector},
};

use crate::{
    Config, Effect, Stop,
    links::{LinkEffect, LinkMonitor},
    load_meter::NodeLoad,
    note::{Bulletin, Directive, News},
    post::Post,
};

pub(crate) struct Steward {
    agent: Agent,
    links: LinkMonitor,
    /// The agent has been called since its effects were last relayed.
    stirred: bool,
    detector: Detector,
    load: NodeLoad,
    /// What the workers were last told.
    slow_nodes: Vec<NodeId>,
    /// For each worker, what its last bulletin said.
    drained: Vec<bool>,
    drain: Drain,
}

#[derive(Clone, Copy)]
enum Drain {
    NotAsked,
    Until(Instant),
    Over,
}

impl Steward {
    pub fn new(
        config: &Config,
        recovered: &Recovered,
        seed: u64,
        now: Instant,
    ) -> Result<Steward, Malformed> {
        let (identity, tuning) = (config.identity.clone(), config.tuning.placement.clone());
        let agent =
            Agent::new(config.node, config.workers, identity, recovered, seed, tuning, now)?;
        let drained = vec![false; usize::from(config.workers)];
        let links = LinkMonitor::new(config.node, config.tuning.links.clone());
        Ok(Steward {
            agent,
            links,
            stirred: true,
            detector: Detector::new(config.node, !seed, &config.tuning.placement, now),
            load: NodeLoad::new(config.workers),
            slow_nodes: Vec::new(),
            drained,
            drain: Drain::NotAsked,
        })
    }

    pub fn agent(&mut self) -> &mut Agent {
        self.stirred = true;
        &mut self.agent
    }

    /// The planner's next log entry. Taking it leaves the agent with nothing new to say.
    pub fn take_batch(&mut self) -> Option<Bytes> {
        self.agent.take_batch()
    }

    pub fn hear(&mut self, worker: u16, news: News, post: &mut Post) {
        match news {
            News::Silent(peer) => self.links.note_silence(peer, post.now()),
            News::Lost(group, replica) => self.agent().lose(group, replica),
            News::Load(load) => self.load.update(worker, load, post.now()),
            News::Bulletin(Bulletin { replicas, mark, drained }) => {
                self.agent().synced(mark);
                self.agent().observe(worker, replicas, post.now());

                self.drained[usize::from(worker)] = drained;
                if all(&self.drained) {
                    self.end_drain(post);
                }
            }
        }
    }

    /// `way_back` is the reverse of the path by which the message came.
    pub fn receive_link_message(
        &mut self,
        from: NodeId,
        way_back: Vec<NodeId>,
        message: link::Message,
        post: &mut Post,
    ) {
        self.links.receive(from, way_back, message, post.now());
        self.post_link_effects(post);
    }

    fn post_link_effects(&mut self, post: &mut Post) {
        for effect in self.links.effects() {
            match effect {
                LinkEffect::Send { to, relays, message } => {
                    let to = Address { node: to, place: Place::Agent };
                    let mut envelope = post.envelope(Place::Agent, to, Message::Link(message));
                    envelope.relay = (!relays.is_empty()).then(|| RelayPath::through(relays));
                    post.emit(Effect::Send(envelope));
                }
                LinkEffect::Event(event) => post.record(event),
                LinkEffect::Reroute { peer, relays } => {
                    // This worker may have a reply to send before it reads its own note.
                    post.routes.set_relays(peer, relays.clone());
                    post.tell_workers(Directive::Reroute(peer, relays));
                }
            }
        }
        self.agent.set_broken_links(self.links.broken_links());
    }

    pub fn receive_health(&mut self, from: NodeId, message: health::Message, now: Instant) {
        self.detector.receive(from, message, self.load.total(now), now);
    }

    pub fn drain(&mut self, limit: Duration, post: &mut Post) {
        if let Drain::NotAsked = self.drain {
            self.drain = Drain::Until(post.now() + limit);
            self.agent().drain(post.now());
            post.tell_workers(Directive::Drain);
        }
    }

    fn end_drain(&mut self, post: &mut Post) {
        if let Drain::Until(_) = std::mem::replace(&mut self.drain, Drain::Over) {
            post.emit(Effect::Stop(Stop::Drained));
        }
    }

    pub fn tick(&mut self, post: &mut Post) {
        let now = post.now();
        if self.agent.deadline() <= now {
            self.agent().tick(now);
        }
        if self.links.deadline().is_some_and(|due| due <= now) {
            self.links.tick(now);
            self.post_link_effects(post);
        }
        if self.detector.deadline().is_some_and(|due| due <= now) {
            self.detector.tick(self.load.total(now), now);
        }
        if matches!(self.drain, Drain::Until(limit) if limit <= now) {
            self.end_drain(post);
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let timers = [self.links.deadline(), self.detector.deadline()];
        let due = timers.into_iter().flatten().fold(self.agent.deadline(), Instant::min);
        match self.drain {
            _ if self.stirred => now,
            Drain::Until(limit) => limit.min(due),
            Drain::NotAsked | Drain::Over => due,
        }
    }

    /// Posts whatever the agent has to say. Returns whether it has done anything since last time,
    /// in which case its planner may have something to log.
    pub fn relay(&mut self, post: &mut Post) -> bool {
        self.relay_detector(post);
        if !std::mem::take(&mut self.stirred) {
            return false;
        }
        for effect in self.agent.effects() {
            match effect {
                placement::Effect::Send { to, message } => {
                    post.send(Place::Agent, agent_of(to), Message::Placement(Box::new(message)));
                }
                placement::Effect::SendToAddress { address, message } => {
                    let message = Message::Placement(Box::new(message));
                    let envelope = post.envelope(Place::Agent, agent_of(NodeId(0)), message);
                    post.emit(Effect::SendToAddress(address, envelope));
                }
                placement::Effect::SendToReplica { node, group, message } => {
                    let to = Address { node, place: Place::Group(group) };
                    post.send(Place::Agent, to, Message::Placement(Box::new(message)));
                }
                placement::Effect::Save { save, record } => {
                    post.emit(Effect::Disk(DiskRequest::SaveNode { save, record }));
                }
                placement::Effect::Publish(view) => {
                    self.links.set_map(view.map.clone());
                    self.detector.set_view(&view, post.now());
                    post.emit(Effect::Map(view.map.clone()));
                    post.tell_workers(Directive::Adopt(Arc::new(view)));
                }
                placement::Effect::Event(event) => post.record(event),
                placement::Effect::Answer { ticket, answer } => {
                    post.emit(Effect::Admin(ticket, answer));
                }
                placement::Effect::DeleteQuarantined(cluster) => {
                    post.emit(Effect::DeleteQuarantined(cluster));
                }
                placement::Effect::TrustDisk => post.tell_workers(Directive::TrustDisk),
                placement::Effect::Stop(why) => post.emit(Effect::Stop(why)),
            }
        }
        true
    }

    fn relay_detector(&mut self, post: &mut Post) {
        for effect in self.detector.effects() {
            match effect {
                slow_nodes::Effect::Send { to, message } => {
                    post.send(Place::Agent, agent_of(to), Message::Health(Box::new(message)));
                }
                slow_nodes::Effect::Event(event) => post.record(event),
                slow_nodes::Effect::SlowNodes(slow) => {
                    let nodes: Vec<_> = slow.iter().map(|&(node, _)| node).collect();
                    if nodes != self.slow_nodes {
                        self.slow_nodes.clone_from(&nodes);
                        post.tell_workers(Directive::SlowNodes(nodes));
                    }
                    self.agent.set_slow_nodes(slow);
                    self.stirred = true;
                }
            }
        }
    }
}

fn agent_of(node: NodeId) -> Address {
    Address { node, place: Place::Agent }
}

fn all(workers: &[bool]) -> bool {
    !workers.contains(&false)
}
