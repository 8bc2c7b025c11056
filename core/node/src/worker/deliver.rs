//! Which part of a worker each message goes to, and which messages are dropped.
//!
//! What holds for a whole frame is checked once. The flat records of all the frames that have arrived
//! are then [put in order](super::waves), and opened a few at a time so that their keys can be [fetched](Prefetch) together.

use smallvec::SmallVec;
use tallyport_model::{
    Address, Endpoint, GroupId, Message,
    frame::Frame,
    placement,
    protocol::ToCoordinator,
    records::{ToCoordinatorRef, ToShardRef},
    told_time::SentTimes,
    transport::Handling,
};
use tallyport_shard::Prefetch;

use super::{
    Worker,
    waves::{Arrival, Spot, Waves},
};
use crate::{QuickLoad, replica, replica::Replica};

/// The most records whose keys are fetched together.
const LOOK_AHEAD: usize = 32;

type Views<T> = SmallVec<[Option<T>; LOOK_AHEAD]>;

/// Room for one more view, to be built in place.
#[inline(always)]
fn next_view<T>(views: &mut Views<T>) -> &mut Option<T> {
    views.push(None);
    views.last_mut().expect("one was just added")
}

/// Whether messages for shards count against the turn's [bound](crate::admission::backlog).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Bound {
    Applies,
    Lifted,
}

impl Worker {
    /// Gives every message of these frames to its receiver, and leaves the list empty.
    pub(super) fn deliver(
        &mut self,
        frames: &mut Vec<Frame>,
        bound: Bound,
        quick_load: &mut QuickLoad,
    ) {
        if bound == Bound::Applies {
            let records = frames.iter().map(|frame| frame.record_count() as u32);
            self.pressure_meter.note_inputs(records.fold(0, u32::saturating_add));
        }
        frames.retain_mut(|frame| self.admits(frame));
        let mut waves = self.waves.take().unwrap_or_default();
        let mut fetched = 0;
        for (nth, frame) in frames.iter().enumerate() {
            let is_for_here = frame.route().to.node == self.ctx.router.node;
            let mut records = frame.records();
            while let (left, Some(record)) = (records.bytes_left(), records.next()) {
                let spot = Spot { frame: nth as u32, left: left as u32 };
                // A node that wants to join contacts the agent without knowing whose it is.
                if !(is_for_here || record.to == Endpoint::Agent)
                    || !self.ctx.router.owns(record.to)
                {
                    self.ctx.router.counters.dropped += 1;
                } else if record.is_for_shard() && bound == Bound::Applies && !self.backlog.admits()
                {
                    self.hold(frames, spot);
                } else if waves.push(record.kind(), spot) {
                    if let Endpoint::Group(group) = record.to {
                        self.replica_set.prefetch(group, &mut fetched);
                    }
                    if waves.is_full() {
                        self.deliver_waves(frames, &mut waves, quick_load);
                    }
                } else {
                    // A `Release` that overtook its `Prepare` would leave keys locked until a timeout.
                    // An append that overtook another would be rejected.
                    let is_append = record.handling.contains(Handling::APPEND);
                    // mutant: waves_before_release
                    if record.is_for_shard() || record.is_for_coordinator() || is_append {
                        self.deliver_waves(frames, &mut waves, quick_load);
                    }
                    let is_taken = self.deliver_other(frames, spot);
                    self.ctx.router.counters.dropped += u64::from(!is_taken);
                }
            }
        }
        self.deliver_waves(frames, &mut waves, quick_load);
        self.waves = Some(waves);
        frames.drain(..).for_each(|frame| self.ctx.router.frame_pool().put(frame));
    }

    #[cold]
    fn hold(&mut self, frames: &[Frame], spot: Spot) {
        let Arrival { frame, record } = spot.open(frames);
        self.backlog.hold(frame, record, &mut self.ctx.router.counters);
    }

    /// Takes a frame's stamp. Says whether what is left of the frame is to be delivered here.
    #[inline(always)]
    fn admits(&mut self, frame: &mut Frame) -> bool {
        let (ctx, route, stamp) = (&mut self.ctx, frame.route(), frame.stamp());
        let (router, sender) = (&mut ctx.router, route.from.node);
        // Drop what a lost node or another history sends. The sender is the origin, whoever relayed it.
        if !self.fence.screen(frame, router) {
            return false;
        }
        // mutant: absurd_frame
        if !router.clock.accepts(stamp.clock) {
            router.counters.dropped += frame.record_count() as u64;
            return false;
        }
        if sender != router.node {
            router.note_arrival(frame);
        }
        if !self.users_fence.screen(frame, router) {
            return false;
        }
        router.clock.observe(stamp.clock);
        if sender != router.node {
            let SentTimes { own, told } = SentTimes::unpack(stamp.wall);
            own.into_iter().for_each(|it| router.clock.hear_wall(it));
            told.into_iter().for_each(|it| router.clock.hear_told_time(it));
        }
        self.client_routes.heard_from(sender, router.now());
        ctx.hear_of_shards(stamp.shards, sender);
        true
    }

    fn deliver_waves(&mut self, frames: &[Frame], waves: &mut Waves, quick_load: &mut QuickLoad) {
        if !waves.is_empty() {
            let [raft, replies, requests] = waves.take();
            if !raft.is_empty() {
                self.deliver_raft(frames, raft);
            }
            replies.chunks(LOOK_AHEAD).for_each(|chunk| self.deliver_replies(frames, chunk));
            requests
                .chunks(LOOK_AHEAD)
                .for_each(|it| self.deliver_requests(frames, it, quick_load));
        }
    }

    #[inline(never)]
    fn deliver_raft(&mut self, frames: &[Frame], spots: &[Spot]) {
        for spot in spots {
            let Arrival { frame, record } = spot.open(frames);
            if let Endpoint::Group(group) = record.to
                && record.from == record.to
                && let Some(message) = record.to_raft()
            {
                let sender = frame.route().from.node;
                self.replica_set.receive_flat(group, sender, &message, &mut self.ctx);
            } else {
                self.ctx.router.counters.dropped += 1;
            }
        }
    }

    #[inline(never)]
    fn deliver_replies(&mut self, frames: &[Frame], spots: &[Spot]) {
        let mut views = Views::new();
        for spot in spots {
            let view = next_view(&mut views);
            spot.open(frames).record.open_for_coordinator(view);
            view.iter().for_each(|reply| self.ctx.coordinator_host.prefetch(reply));
        }
        for (spot, view) in spots.iter().zip(&views) {
            let it = spot.open(frames);
            let is_taken = view
                .as_ref()
                .is_some_and(|view| self.deliver_reply(it.frame, it.sender(), it.record.to, view));
            self.ctx.router.counters.dropped += u64::from(!is_taken);
        }
    }

    #[inline(never)]
    fn deliver_requests(&mut self, frames: &[Frame], spots: &[Spot], quick_load: &mut QuickLoad) {
        let mut views = Views::new();
        for (nth, spot) in spots.iter().enumerate() {
            if nth == views.len() {
                self.open_requests(frames, &spots[nth..], &mut views);
            }
            let it = spot.open(frames);
            let is_taken = views[nth].as_mut().is_some_and(|view| {
                self.deliver_request(it.frame, it.sender(), it.record.to, view, quick_load)
            });
            self.ctx.router.counters.dropped += u64::from(!is_taken);
        }
    }

    /// Opens the first few requests and fetches what they will use.
    #[inline(never)]
    fn open_requests<'a>(
        &self,
        frames: &'a [Frame],
        spots: &[Spot],
        views: &mut Views<ToShardRef<'a>>,
    ) {
        let mut prefetch = Prefetch::default();
        for spot in spots {
            let (record, view) = (spot.open(frames).record, next_view(views));
            record.open_for_shard(view);

            if let (Endpoint::Group(shard), Some(request)) = (record.to, view)
                && let Some(leader) = self.replica_set.get(shard).and_then(Replica::shard_leader)
            {
                prefetch.add_message(leader, request);
                if prefetch.is_full() {
                    break;
                }
            }
        }
        prefetch.run();
    }

    /// Gives a flat message to a shard. Anything may arrive from the network, so here and below only the
    /// combinations of sender, receiver and protocol that are named get through. Each says whether it did.
    #[inline]
    fn deliver_request(
        &mut self,
        frame: &Frame,
        from: Address,
        to: Endpoint,
        request: &mut ToShardRef,
        quick_load: &mut QuickLoad,
    ) -> bool {
        let (ctx, Endpoint::Group(shard)) = (&mut self.ctx, to) else { return false };
        // mutant: absurd_request
        if !ctx.router.clock.accepts(request.latest_timestamp()) {
            return false;
        }
        match (from.endpoint, &*request) {
            (Endpoint::Coordinator(_), ToShardRef::AckRequest(question)) => {
                ctx.coordinator_host.local_acks.answer(question, (to, from), &mut ctx.router);
            }
            (Endpoint::Coordinator(_) | Endpoint::Group(_), _) if shard != GroupId::MAP => {
                if let Some(confirmation) = request.confirmation_mut() {
                    self.fence.distrust_lost_follower(confirmation);
                }
                self.status_reporter.note_change();
                ctx.metrics_sampler.note_request();
                let shards = frame.stamp().shards;
                match self.replica_set.touch(shard) {
                    Some(replica) => replica.serve_ref(from, shards, request, ctx, quick_load),
                    None => replica::redirect(
                        shard,
                        None,
                        from,
                        shards,
                        request.to_owned(),
                        &mut ctx.router,
                    ),
                }
            }
            _ => return false,
        }
        true
    }

    /// Gives a flat message to the coordinator.
    #[inline]
    fn deliver_reply(
        &mut self,
        frame: &Frame,
        from: Address,
        to: Endpoint,
        reply: &ToCoordinatorRef,
    ) -> bool {
        let ctx = &mut self.ctx;
        let is_sound = matches!((from.endpoint, to), (Endpoint::Group(shard), Endpoint::Coordinator(_))
            if ctx.coordinator_host.is_shard(shard))
            && ctx.router.clock.accepts(reply.latest_timestamp());
        if is_sound {
            ctx.coordinator_host.receive_ref(from, reply, frame.stamp().pressure, &mut ctx.router);
        }
        is_sound
    }

    /// Decodes a message that has no view, and gives it to its receiver.
    #[inline(never)]
    fn deliver_other(&mut self, frames: &[Frame], spot: Spot) -> bool {
        let arrival = spot.open(frames);
        let (from, Arrival { frame, record }) = (arrival.sender(), arrival);
        let (ctx, to, stamp) = (&mut self.ctx, record.to, frame.stamp());
        let Ok(message) = record.message() else { return false };
        // mutant: absurd_message
        if !ctx.router.clock.accepts(message.latest_timestamp()) {
            return false;
        }
        match (from.endpoint, to, message) {
            // The rest of the commit protocol.
            (
                Endpoint::Coordinator(_) | Endpoint::Group(_),
                Endpoint::Group(shard),
                Message::Shard(message),
            ) if shard != GroupId::MAP => {
                if self.fence.overrules(from.endpoint, &message) {
                    return true;
                }
                self.status_reporter.note_change();
                ctx.metrics_sampler.note_request();
                let shards = stamp.shards;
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
                ctx.coordinator_host.receive(from, message, stamp.pressure, &mut ctx.router);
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
                ctx.router.send(to, from, Message::Placement(answer));
            }
            (Endpoint::Agent, Endpoint::Coordinator(_), Message::Placement(ref message))
                if let placement::Message::CommitsQuery { run, ref intents } = **message =>
            {
                let coordinator = &mut ctx.coordinator_host.coordinator;
                let ended = intents.iter().filter_map(|&(shard, intent)| {
                    Some((shard, intent.attempt, coordinator.known_commit(intent)?))
                });
                let answer = placement::Message::KnownCommits { run, intents: ended.collect() };
                ctx.router.send(to, from, Message::Placement(Box::new(answer)));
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
                supervisor.wall_clocks.receive(from, stamp.clock, message, router);
            }
            (Endpoint::Agent, Endpoint::Coordinator(_), Message::WallTime(message)) => {
                ctx.coordinator_host.receive_time(message, &mut ctx.router);
            }
            _ => return false,
        }
        true
    }
}
