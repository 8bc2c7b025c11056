//! Which part of a worker each message goes to, and which messages are dropped.

use tallyport_model::{
    Endpoint, Envelope, GroupId, Message, placement,
    protocol::{ToCoordinator, ToShard},
    told_time::SentTimes,
};

use super::Worker;
use crate::replica;

impl Worker {
    /// Gives a message to its receiver. Anything may arrive from the network, so only the
    /// combinations of sender, receiver and protocol that are named here get through.
    pub(super) fn deliver(&mut self, envelope: Envelope) {
        let ctx = &mut self.ctx;
        // Drop what a lost node or another history sends, and forward what is only passing through.
        if self.fence.rejects(&envelope, &mut ctx.router) {
            return;
        }
        // mutant: absurd_message
        if !ctx.router.clock.accepts(envelope.latest_timestamp()) {
            ctx.router.counters.dropped += 1;
            return;
        }
        if envelope.relay.is_some() && envelope.to.node != ctx.router.node {
            return ctx.router.forward(envelope);
        }
        ctx.router.note_arrival(&envelope);
        if self.users_fence.rejects(&envelope, &mut ctx.router) {
            ctx.router.counters.dropped += 1;
            return;
        }
        let Envelope { from, to, clock, wall, pressure, message, relay, shards, .. } = envelope;
        ctx.hear_of_shards(shards, from.node);
        ctx.router.clock.observe(clock);
        if from.node != ctx.router.node {
            let SentTimes { own, told } = SentTimes::unpack(wall);
            own.into_iter().for_each(|it| ctx.router.clock.hear_wall(it));
            told.into_iter().for_each(|it| ctx.router.clock.hear_told_time(it));
        }
        self.client_routes.heard_from(from.node, ctx.router.now());
        // A node that wants to join contacts the agent without knowing whose it is.
        let for_this_node = to.node == ctx.router.node || to.endpoint == Endpoint::Agent;
        if !for_this_node || !ctx.router.owns(to.endpoint) {
            ctx.router.counters.dropped += 1;
            return;
        }
        match (from.endpoint, to.endpoint, message) {
            // The commit protocol and reads.
            (
                Endpoint::Coordinator(_),
                Endpoint::Group(shard),
                Message::Shard(ToShard::LeaderAckRequest { request_id }),
            ) => {
                let ack = self.replica_set.get(shard).and_then(|replica| replica.raft.leader_ack());
                let reply = ToCoordinator::LeaderAck { request_id, ack };
                ctx.router.send(to.endpoint, from, Message::Coordinator(reply));
            }
            (
                Endpoint::Coordinator(_) | Endpoint::Group(_),
                Endpoint::Group(shard),
                Message::Shard(mut message),
            ) if shard != GroupId::MAP => {
                if self.fence.overrules(from.endpoint, &message) {
                    return;
                }
                self.fence.distrust_lost_follower(&mut message);
                self.status_reporter.note_change();
                ctx.metrics_sampler.note_request();
                match self.replica_set.touch(shard) {
                    Some(replica) => replica.serve(from, shards, message, ctx),
                    None => replica::redirect(shard, None, from, shards, message, &mut ctx.router),
                }
            }
            // A shard's messages are routed by the coordinator beside it, which must hear of misses.
            (Endpoint::Group(shard), Endpoint::Coordinator(_), Message::Coordinator(message))
            | (
                Endpoint::Group(shard),
                Endpoint::Group(_),
                Message::Coordinator(message @ ToCoordinator::NotLeading { .. }),
            ) if ctx.coordinator_host.is_shard(shard) => {
                ctx.coordinator_host.receive(from, message, pressure, &mut ctx.router);
            }
            // Between the replicas of one group.
            (Endpoint::Group(sender), Endpoint::Group(group), Message::Replication(message))
                if sender == group =>
            {
                self.replica_set.receive_raft_message(group, from.node, message);
            }
            (Endpoint::Group(sender), Endpoint::Group(shard), Message::LeaderTransfer(message))
                if sender == shard && shard != GroupId::MAP =>
            {
                if let Some(replica) = self.replica_set.touch(shard) {
                    replica.receive_transfer_message(from.node, message, ctx);
                }
            }
            // From a loss-of-quorum recovery to a replica.
            (Endpoint::Agent, Endpoint::Group(group), Message::Placement(message))
                if matches!(*message, placement::Message::Inspect { .. }) =>
            {
                if let placement::Message::Inspect { run, inspection } = *message
                    && let Some(replica) = self.replica_set.touch(group)
                {
                    replica.inspect(from.node, run, inspection, ctx);
                }
            }
            // And to a coordinator, which answers the run's node.
            (Endpoint::Agent, Endpoint::Coordinator(_), Message::Placement(ref message))
                if let placement::Message::GiveUp { run, ref doubts } = **message =>
            {
                let coordinator = &mut ctx.coordinator_host.coordinator;
                let attempts =
                    doubts.iter().map(|&it| (it.attempt, coordinator.give_up(it))).collect();
                let answer = Box::new(placement::Message::GivenUp { run, attempts });
                ctx.router.send(to.endpoint, from, Message::Placement(answer));
            }
            (Endpoint::Agent, Endpoint::Coordinator(_), Message::Placement(ref message))
                if let placement::Message::CommitsQuery { run, ref intents } = **message =>
            {
                let coordinator = &mut ctx.coordinator_host.coordinator;
                let ended = intents.iter().filter_map(|&(shard, intent)| {
                    Some((shard, intent.attempt, coordinator.known_commit(intent)?))
                });
                let answer = placement::Message::KnownCommits { run, intents: ended.collect() };
                ctx.router.send(to.endpoint, from, Message::Placement(Box::new(answer)));
            }
            (Endpoint::Coordinator(_), Endpoint::Coordinator(_), Message::PubSub(message)) => {
                ctx.coordinator_host.receive_pubsub(from, *message, &mut ctx.router);
            }
            // For the supervisor's parts.
            (sender, Endpoint::Agent, Message::Placement(message))
                if sender == Endpoint::Agent
                    || matches!(
                        *message,
                        placement::Message::Inspected { .. }
                            | placement::Message::GivenUp { .. }
                            | placement::Message::KnownCommits { .. }
                    ) =>
            {
                let now = ctx.router.now();
                ctx.agent().receive(from.node, *message, now);
            }
            (Endpoint::Agent, Endpoint::Agent, Message::Link(message)) => {
                let return_path = relay.map(|path| path.reversed()).unwrap_or_default();
                let (supervisor, router) = ctx.supervisor();
                supervisor.receive_link_message(from.node, return_path, message, router);
            }
            (Endpoint::Agent, Endpoint::Agent, Message::SyncCheck(message)) => {
                let (supervisor, router) = ctx.supervisor();
                supervisor.receive_sync_check(from.node, *message, router.now());
            }
            (Endpoint::Agent, Endpoint::Agent, Message::Health(message)) => {
                let (supervisor, router) = ctx.supervisor();
                supervisor.receive_health(from.node, *message, router.now());
            }
            (
                Endpoint::Agent | Endpoint::Coordinator(_),
                Endpoint::Agent,
                Message::WallTime(message),
            ) => {
                let (supervisor, router) = ctx.supervisor();
                supervisor.wall_clocks.receive(from, clock, message, router);
            }
            (Endpoint::Agent, Endpoint::Coordinator(_), Message::WallTime(message)) => {
                ctx.coordinator_host.receive_time(message, &mut ctx.router);
            }
            _ => ctx.router.counters.dropped += 1,
        }
    }
}
