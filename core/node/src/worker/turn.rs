//! The order of a turn, which is the same in the server, in the simulator and in benchmarks.
//!
//! A turn is the unit of batching. All the inputs that have arrived are taken first, and each Raft
//! group then proposes one entry for everything that its leader did. Mail between a node's workers
//! needs no system call, and most requests cross from one to another twice, so it is looked for at
//! every stage.

use std::{time::Duration, vec::Drain};

use tallyport_model::{
    GroupId, Instant, Timestamp,
    frame::Frame,
    health::NodeMetrics,
    request::Snapshots,
    rows::{Query, Row},
};

use super::{Worker, deliver::Bound};
use crate::{
    Effect, Input, QuickLoad,
    admission::next_read::Part,
    context::WorkerContext,
    health::wait_meter::TurnWaits,
    limits::worker_turn::{DENIAL_MEMORY, LONGEST_BACKLOG, MAX_PASSES, OFTEN_DENIED},
    replica::Replica,
    worker_message::WorkerReport,
};

/// All that lies outside a worker: its clocks, its disk, its peers and its clients.
pub trait Surroundings {
    /// Reads the monotonic clock and the wall clock afresh, at one moment. The wall clock may jump either way.
    fn clocks(&self) -> (Instant, Timestamp);

    /// The processor time that the worker has used so far. It is asked a few times a second.
    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Takes what the worker has then measured of itself.
    fn note_metrics(&mut self, _metrics: NodeMetrics, _now: Instant) {}

    /// Answers a query if that takes no I/O. With `None` the query goes to the disk instead.
    fn try_load(&mut self, group: GroupId, query: &Query) -> Option<Vec<Row>>;

    /// Passes on what waits for the node's other workers, and collects what has arrived for this
    /// one from anybody but its clients. Says whether anything has.
    fn collect(&mut self, now: Instant) -> bool;

    /// Has the worker [handle](Worker::handle) all that has been collected.
    fn hand_over(&mut self, worker: &mut Worker, now: Instant);

    /// Has it handle clients' requests, while the turn has time for them. Says whether there was any.
    fn take_calls(&mut self, worker: &mut Worker, now: Instant) -> bool;

    /// Does what the worker asks, in order, or else keeps it for the [flush](Surroundings::flush).
    fn carry_out(&mut self, effects: Drain<Effect>, now: Instant);

    /// Does the same for an [`Effect::Send`]. Nearly all frames leave in this way, since an effect is much larger.
    fn send(&mut self, frame: Frame, now: Instant);

    /// Takes the answers to simple reads. A driver that has no use for borrowed ones gets them as effects.
    fn answer_reads(&mut self, snapshots: &Snapshots, now: Instant) {
        let answers = snapshots.iter().map(|(ticket, it)| Effect::Answer(ticket, it.to_answer()));
        self.carry_out(Vec::from_iter(answers).drain(..), now);
    }

    /// Sends all of the turn's output. Returns how long the turn has taken, which is how long the next
    /// turn's inputs have had to wait.
    fn flush(&mut self, worker: &mut Worker, now: Instant) -> Duration;
}

impl Worker {
    /// Does everything that the inputs and the time call for. The turn began at `now`.
    pub fn turn(&mut self, outside: &mut impl Surroundings, now: Instant) {
        let (present, wall) = outside.clocks();
        self.ctx.router.clock.set_wall(present, wall);
        self.backlog.begin_turn(now);
        if let Some(metrics) = self.sample_metrics(now, &|| outside.cpu_time()) {
            outside.note_metrics(metrics, now);
        }

        // Peers go before clients, since their messages finish work that has begun.
        self.take_input(outside, now);
        if outside.take_calls(self, now) {
            self.take_input(outside, now);
        }
        self.work(outside, now);
        if self.take_input(outside, now) {
            self.work(outside, now);
        }

        let length = outside.flush(self, now);
        self.end_turn(now, now + length);
    }

    /// Says whether there was any.
    fn take_input(&mut self, outside: &mut impl Surroundings, now: Instant) -> bool {
        let has_input = outside.collect(now);
        if has_input {
            // The clocks are read once the input has arrived, so that no script is told an earlier
            // time than a write before it was, and no node an earlier time than that of its question.
            let (present, wall) = outside.clocks();
            self.notice_standstill(present);
            self.ctx.router.clock.set_wall_after_input(present, wall);
            outside.hand_over(self, now);
            self.deliver_arrived(Bound::Applies, &mut |group, query| {
                outside.try_load(group, query)
            });
        }
        has_input
    }

    /// Runs the worker's parts and has their effects carried out, until no client has a further call.
    fn work(&mut self, outside: &mut impl Surroundings, now: Instant) {
        // An answer lets its client's next pipelined call start, in time for this turn's packets.
        loop {
            let (present, wall) = outside.clocks();
            self.ctx.router.clock.set_wall_after_input(present, wall);
            self.run_parts(now, &mut |group, query| outside.try_load(group, query));
            outside.carry_out(self.effects(), now);
            self.ctx.router.seal_others(|frame| outside.send(frame, now));
            let snapshots = self.ctx.coordinator_host.coordinator.snapshots();
            if !snapshots.is_empty() {
                outside.answer_reads(snapshots, now);
                snapshots.clear();
            }
            if !outside.take_calls(self, now) {
                break;
            }
        }
    }

    fn deliver_arrived(&mut self, bound: Bound, quick_load: &mut QuickLoad) {
        if self.arrived.is_empty() {
            return;
        }
        let mut frames = std::mem::take(&mut self.arrived);
        self.deliver(&mut frames, bound, quick_load);
        self.arrived = frames;
    }

    /// Sees how late the worker is running. A few times a second it returns what it has measured.
    fn sample_metrics(
        &mut self,
        now: Instant,
        cpu_time: &dyn Fn() -> Duration,
    ) -> Option<NodeMetrics> {
        let WorkerContext { metrics_sampler, router, coordinator_host, tuning, .. } = &mut self.ctx;
        router.pressure = (coordinator_host.coordinator)
            .relievable(self.pressure_meter.pressure(now), now)
            .max(self.pressure_meter.least_pressure(router.backlog, now));
        coordinator_host.coordinator.set_debt(router.debts.worst(now));
        let cpu_time = || {
            let used = cpu_time();
            self.pressure_meter.note_cpu_time(used);
            used
        };
        if self.replica_set.is_disk_full() {
            metrics_sampler.abandon_timed_write();
        }
        let metrics = metrics_sampler.sample(now, self.replica_set.next_timer(), cpu_time);
        let bulk_log_rate = || tuning.placement.bulk_log_rate / u32::from(router.workers);
        if metrics.is_some_and(|it| it.log_rate >= bulk_log_rate()) {
            self.replica_set.note_bulk_load();
        }
        if metrics.is_some_and(|_| metrics_sampler.waits().core.get() >= OFTEN_DENIED) {
            coordinator_host.denied_until = now + DENIAL_MEMORY;
        }
        let report = |metrics| WorkerReport::NodeMetrics(metrics, metrics_sampler.waits());
        metrics.inspect(|&metrics| router.tell_supervisor(report(metrics)))
    }

    /// Lets every part act, with at most one log entry and one ReadIndex round for each group.
    pub(crate) fn run_parts(&mut self, now: Instant, quick_load: &mut QuickLoad) {
        self.deliver_arrived(Bound::Applies, quick_load);
        self.ctx.router.clock.advance(now);
        if !self.backlog.is_empty() {
            while let Some(frame) = self.backlog.next_for_this_turn() {
                self.pressure_meter.note_inputs(1);
                self.arrived.push(frame);
            }
            self.deliver_arrived(Bound::Lifted, quick_load);
        }
        let ctx = &mut self.ctx;
        ctx.router.counters.turns += 1;

        // Run the timers that are due, and let each replica act on what has arrived.
        ctx.router.report_suppressed_events();
        self.client_routes.tick(&mut ctx.coordinator_host.coordinator, now);
        ctx.coordinator_host.tick(&mut ctx.router);
        if let Some(supervisor) = &mut ctx.supervisor {
            supervisor.tick(&mut ctx.router);
        }
        for Part { shard, from, shards, message } in ctx.step_limiter.take_due_read(now) {
            if let Some(replica) = self.replica_set.touch(shard) {
                replica.serve(from, shards, message, ctx);
            }
        }
        self.replica_set.wake(ctx);

        // Finish all that needs no other worker, so that it goes into this turn's log entries.
        self.exchange_local_messages(quick_load);
        self.report_status();

        // Propose those entries, and begin the ReadIndex rounds.
        self.replica_set.flush(&mut self.ctx, quick_load);
        // A group with one replica confirms at once, and a shard's message to another may have
        // made the coordinator look for a leader.
        if self.ctx.router.has_local() {
            self.exchange_local_messages(quick_load);
        } else {
            self.ctx.coordinator_host.route_effects(&mut self.ctx.router);
        }
    }

    fn end_turn(&mut self, began: Instant, ended: Instant) {
        self.catch_up_clock(ended);
        self.pressure_meter.end_turn(began, ended);
        let utilization = self.pressure_meter.utilization();
        self.ctx.coordinator_host.utilization = utilization;
        self.ctx.busy_share = self.pressure_meter.busy_share();
        self.ctx.coordinator_host.busy_share = self.ctx.busy_share;
        let queueing = self.ctx.router.lateness.queueing;
        let is_full = self.ctx.coordinator_host.coordinator.is_full(self.ctx.router.pressure);
        let backlog = self.backlog.end_turn(ended - began);
        self.ctx.router.backlog = backlog.min(LONGEST_BACKLOG);
        let links = Duration::from_millis(queueing.delay_ms.into());
        self.ctx.metrics_sampler.note_turn(began, ended, TurnWaits { links, backlog, is_full });
        self.ctx.step_limiter.end_turn(began, ended, |id| {
            self.replica_set.iter().any(|replica| replica.is_loading_for(id.to_attempt()))
        });
    }

    /// What the driver must now do, in order.
    pub(crate) fn effects(&mut self) -> Drain<'_, Effect> {
        if self.replica_set.take_ack_change() {
            let acks = || self.replica_set.iter().filter_map(Replica::published_ack);
            self.ctx.coordinator_host.local_acks.publish(acks);
        }
        self.ctx.router.effects()
    }

    /// Delivers the messages from one of the worker's parts to another, until there are none left
    /// or `MAX_PASSES` have been made.
    fn exchange_local_messages(&mut self, quick_load: &mut QuickLoad) {
        for pass in 0.. {
            let ctx = &mut self.ctx;
            self.replica_set.route_effects(ctx, quick_load);
            ctx.coordinator_host.route_effects(&mut ctx.router);
            if ctx
                .supervisor
                .as_mut()
                .is_some_and(|supervisor| supervisor.route_effects(&mut ctx.router))
            {
                self.replica_set.touch(GroupId::MAP);
            }
            if !ctx.router.has_local() || pass == MAX_PASSES {
                return;
            }
            self.take_local_inputs(quick_load);
        }
    }

    /// Takes all that the worker has sent to itself.
    fn take_local_inputs(&mut self, quick_load: &mut QuickLoad) {
        while self.ctx.router.has_local() {
            self.ctx.router.take_local_frames(&mut self.arrived);
            self.deliver_arrived(Bound::Lifted, quick_load);
            while let Some(note) = self.ctx.router.next_local_note() {
                self.dispatch(Input::WorkerMessage(note));
            }
        }
    }

    /// Divides the cache anew if the leaderships have changed, and informs the supervisor.
    fn report_status(&mut self) {
        let WorkerContext {
            router,
            coordinator_host,
            leader_states_changed,
            read_watch,
            tuning,
            ..
        } = &mut self.ctx;
        self.replica_set.note_read_wait(read_watch.look(router.now()));
        if std::mem::take(leader_states_changed) {
            self.replica_set.share_memory(self.cache_allowance, &tuning.shard.shared_room);
            self.status_reporter.send_this_turn();
        }
        self.replica_set.follow_memory(self.cache_allowance, &tuning.shard.shared_room);
        self.status_reporter.send_if_due(
            &mut self.replica_set,
            coordinator_host.is_draining(),
            router,
        );
    }
}
