//! Which part of a worker each message goes to, and which messages are dropped.
//!
//! What holds for a whole frame is checked once. The flat records of all the frames that have arrived
//! are then [put in order](super::waves), and opened a few at a time so that their keys can be [fetched](Prefetch) together.

#[cfg(test)]
mod tests;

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
    waves::{Arrival, Run, Waves},
};
use crate::{
    QuickLoad,
    limits::deliver::LOOK_AHEAD,
    replica::{self, Replica},
    router::Router,
};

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
        let records = self.take_stamps(frames);
        if bound == Bound::Applies {
            self.pressure_meter.note_inputs(records);
        }
        self.deliver_records(frames, bound, quick_load);
        let pool = self.ctx.router.frame_pool();
        while let Some(frame) = frames.pop() {
            pool.put(frame);
        }
    }

    /// Heeds the frames' stamps, and empties those that are refused. Returns how many records they had.
    #[inline(never)]
    fn take_stamps(&mut self, frames: &mut [Frame]) -> u32 {
        let is_calm = self.fence.is_open() && !self.client_routes.has_exits();
        let (mut records, mut latest_wall) = (0u32, None);
        for frame in frames {
            let (router, route, stamp) = (&mut self.ctx.router, frame.route(), frame.stamp());
            records = records.saturating_add(frame.record_count() as u32);
            if stamp.debts != Default::default() {
                router.debts.hear(stamp.debts, router.now());
            }
            // Nothing but its clocks is news.
            // mutant: usual_frame
            if is_calm
                && route.to.node == router.node
                && router.is_alike(route.from, &stamp)
                && SentTimes::has_only_own(stamp.wall)
                && router.clock.accepts(stamp.clock)
            {
                router.clock.observe(stamp.clock);
                if route.from.node != router.node {
                    latest_wall = latest_wall.max(Some(stamp.wall));
                }
            } else if !self.admits(frame) {
                *frame = frame.with_records([]);
            }
        }
        // mutant: usual_frame_tells_wall
        latest_wall.into_iter().for_each(|wall| self.hear_times(wall));
        records
    }

    fn hear_times(&mut self, packed: u64) {
        let (clock, SentTimes { own, told }) =
            (&mut self.ctx.router.clock, SentTimes::unpack(packed));
        own.into_iter().for_each(|it| clock.hear_wall(it));
        told.into_iter().for_each(|it| clock.hear_told_time(it));
    }

    #[inline(never)]
    fn deliver_records(&mut self, frames: &[Frame], bound: Bound, quick_load: &mut QuickLoad) {
        let (waves, mut fetched) = (&mut Waves::new(), 0);
        for frame in frames {
            for record in frame.records() {
                let arrival = Arrival { frame, record };
                if record.is_for_shard() && bound == Bound::Applies && !self.backlog.admits() {
                    self.backlog.hold(frame, record, &mut self.ctx.router.counters);
                } else if let Some(is_full) = waves.push(arrival) {
                    self.replica_set.prefetch(record.group(), &mut fetched);
                    if is_full {
                        self.deliver_waves(waves, quick_load);
                    }
                } else {
                    self.deliver_in_order(arrival, waves, quick_load);
                }
            }
        }
        self.deliver_waves(waves, quick_load);
    }

    /// Delivers a record that goes in no wave.
    #[inline(never)]
    fn deliver_in_order(
        &mut self,
        arrival: Arrival,
        waves: &mut Waves,
        quick_load: &mut QuickLoad,
    ) {
        let record = arrival.record;
        // An append that overtook another would be rejected, and a `Release` that overtook its `Prepare`
        // would leave keys locked until a timeout.
        let is_append = record.handling().contains(Handling::APPEND);
        // mutant: waves_before_release
        if record.is_for_shard() || record.is_for_coordinator() || is_append {
            self.deliver_waves(waves, quick_load);
        }
        self.deliver_owned(arrival);
    }

    #[inline(never)]
    fn deliver_owned(&mut self, arrival: Arrival) {
        let is_taken = self.ctx.router.owns(arrival.record.to()) && self.deliver_other(arrival);
        self.ctx.router.counters.dropped += u64::from(!is_taken);
    }

    /// Takes a frame's stamp. Says whether what is left of the frame is to be delivered here.
    #[inline(never)]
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
        let here = router.node;
        if sender != here {
            self.hear_times(stamp.wall);
        }
        self.client_routes.heard_from(sender, self.ctx.router.now());
        self.ctx.hear_of_shards(stamp.shards, sender);
        // A node that wants to join contacts the agent without knowing whose it is.
        route.to.node == here
            || frame.retain(|record| {
                let is_kept = record.to() == Endpoint::Agent;
                self.ctx.router.counters.dropped += u64::from(!is_kept);
                is_kept
            })
    }

    #[inline(never)]
    fn deliver_waves(&mut self, waves: &mut Waves, quick_load: &mut QuickLoad) {
        if waves.is_empty() {
            return;
        }
        let [raft, mut replies, mut requests] = waves.sort();
        if !raft.is_empty() {
            self.deliver_raft(raft);
        }
        while !replies.is_empty() {
            self.deliver_replies(&mut replies);
        }
        while !requests.is_empty() {
            self.deliver_requests(&mut requests, quick_load);
        }
        waves.clear();
    }

    #[inline(never)]
    fn deliver_raft(&mut self, run: Run) {
        for Arrival { record, .. } in run.clone() {
            if record.handling().contains(Handling::APPEND) {
                self.replica_set.prefetch_entry(record.group(), record.size());
            }
        }
        for arrival @ Arrival { frame, record } in run {
            let sender = frame.route().from.node;
            let is_taken = record.is_between_peers()
                && record.to_raft().is_some_and(|message| {
                    self.replica_set.receive_flat(record.group(), sender, &message, &mut self.ctx)
                });
            if !is_taken {
                self.deliver_owned(*arrival);
            }
        }
    }

    /// Delivers the first few replies.
    #[inline(never)]
    fn deliver_replies(&mut self, run: &mut Run) {
        let mut views = Views::new();
        for it in run.clone().take(LOOK_AHEAD) {
            let view = next_view(&mut views);
            it.record.open_for_coordinator(view);
            view.iter().for_each(|reply| self.ctx.coordinator_host.prefetch(reply));
        }
        for (view, it) in views.iter().zip(run) {
            if !view.as_ref().is_some_and(|view| self.deliver_reply(it, view)) {
                self.ctx.router.counters.dropped += 1;
            }
        }
    }

    /// The same for requests.
    #[inline(never)]
    fn deliver_requests(&mut self, run: &mut Run, quick_load: &mut QuickLoad) {
        let mut views = Views::new();
        self.open_requests(run.clone(), &mut views);
        for (view, it) in views.iter_mut().zip(run) {
            if !view.as_mut().is_some_and(|view| self.deliver_request(it, view, quick_load)) {
                self.ctx.router.counters.dropped += 1;
            }
        }
    }

    /// Opens the first few requests and fetches what they will use.
    #[inline(never)]
    fn open_requests<'a>(&self, run: Run<'a, '_>, views: &mut Views<ToShardRef<'a>>) {
        let mut prefetch = Prefetch::default();
        for Arrival { record, .. } in run.take(LOOK_AHEAD) {
            let view = next_view(views);
            record.open_for_shard(view);
            if let Some(request) = view
                && let Some(leader) =
                    self.replica_set.get(record.group()).and_then(Replica::shard_leader)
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
        arrival: &Arrival,
        request: &mut ToShardRef,
        quick_load: &mut QuickLoad,
    ) -> bool {
        let (from, to, ctx) = (arrival.sender(), arrival.record.to(), &mut self.ctx);
        let Endpoint::Group(shard) = to else { return false };
        // mutant: absurd_request
        if !ctx.router.clock.accepts(request.latest_timestamp()) {
            return false;
        }
        match (from.endpoint, &*request) {
            (Endpoint::Coordinator(_), ToShardRef::AckRequest(question)) if ctx.router.owns(to) => {
                ctx.coordinator_host.local_acks.answer(question, (to, from), &mut ctx.router);
            }
            (Endpoint::Coordinator(_), ToShardRef::AckRequest(_)) => return false,
            (Endpoint::Coordinator(_) | Endpoint::Group(_), _) if shard != GroupId::MAP => {
                if let Some(confirmation) = request.confirmation_mut() {
                    self.fence.distrust_lost_follower(confirmation);
                }
                self.status_reporter.note_change();
                ctx.metrics_sampler.note_request();
                let shards = arrival.frame.stamp().shards;
                match self.replica_set.touch(shard) {
                    Some(replica) => replica.serve_ref(from, shards, request, ctx, quick_load),
                    None => return redirect_flat((from, shard), shards, request, &mut ctx.router),
                }
            }
            _ => return false,
        }
        true
    }

    /// Gives a flat message to the coordinator.
    #[inline]
    fn deliver_reply(&mut self, arrival: &Arrival, reply: &ToCoordinatorRef) -> bool {
        let (from, to, ctx) = (arrival.sender(), arrival.record.to(), &mut self.ctx);
        let is_sound = matches!((from.endpoint, to), (Endpoint::Group(shard), Endpoint::Coordinator(_))
            if ctx.coordinator_host.is_shard(shard))
            && ctx.router.owns(to)
            && ctx.router.clock.accepts(reply.latest_timestamp());
        if is_sound {
            ctx.coordinator_host.receive_ref(
                from,
                reply,
                arrival.frame.stamp().pressure,
                &mut ctx.router,
            );
        }
        is_sound
    }

    /// Decodes a message that has no view, and gives it to its receiver.
    #[inline(never)]
    fn deliver_other(&mut self, arrival: Arrival) -> bool {
        let (from, Arrival { frame, record }) = (arrival.sender(), arrival);
        let (ctx, to, stamp) = (&mut self.ctx, record.to(), frame.stamp());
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

/// Answers a request for a shard of which this worker has no replica. Says whether that was for it to do.
#[cold]
fn redirect_flat(
    (from, shard): (Address, GroupId),
    shards: u16,
    request: &ToShardRef,
    router: &mut Router,
) -> bool {
    let is_ours = router.owns(Endpoint::Group(shard));
    if is_ours {
        replica::redirect(shard, None, from, shards, (*request).to_owned(), router);
    }
    is_ours
}
