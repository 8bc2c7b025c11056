//! What a worker measures of itself for the slow-node detector: how late its timers are and why, how
//! long its log takes, and how many of its packets are lost. A node's neighbours use this to tell a
//! slow node from a busy one.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    GroupId, Instant, NodeId,
    disk::{DiskOp, DiskRequest},
    health::{NodeMetrics, PacketCount, Waits},
};

use super::wait_meter::{TurnWaits, WaitMeter};
use crate::limits::metrics_sampler::{
    BULK_TTL, MIN_PACKETS, MIN_STALL, REPORT_INTERVAL, REPORT_TTL, SAMPLE_INTERVAL,
    SATURATED_PERCENT, WORKING_PERCENT,
};

/// Takes one worker's measurements.
#[derive(Default)]
pub(crate) struct MetricsSampler {
    /// The time and the thread's processor time, at the last sample and at the last report.
    sampled: Option<(Instant, Duration)>,
    reported: (Instant, Duration),
    /// What has been measured since the last report.
    metrics: NodeMetrics,
    sending_bulk_until: Instant,
    log_bytes: usize,
    /// What has been sent to each peer since the share of retransmissions was last reported.
    packets: BTreeMap<NodeId, PacketCount>,
    /// The sum of the timed writes' seconds, and the sum of their squares.
    sync_seconds: (f64, f64),
    /// One write at a time is timed: its group, its number, and when it was asked for.
    timed_write: Option<(GroupId, u64, Instant)>,
    last_turn_ended: Instant,
    wait_meter: WaitMeter,
}

impl MetricsSampler {
    pub fn note_request(&mut self) {
        self.metrics.serving = true;
    }

    pub fn note_turn(&mut self, began: Instant, ended: Instant, waits: TurnWaits) {
        self.last_turn_ended = ended;
        self.wait_meter.note_turn(ended - began, waits);
    }

    /// How long the worker's work waited, as of the last report.
    pub fn waits(&self) -> Waits {
        self.wait_meter.waits()
    }

    pub fn note_bulk_transfer(&mut self, now: Instant) {
        self.sending_bulk_until = now + BULK_TTL;
    }

    pub fn note_packets(&mut self, peer: NodeId, count: PacketCount) {
        *self.packets.entry(peer).or_default() += count;
    }

    pub fn note_disk_request(&mut self, request: &DiskRequest, now: Instant) {
        if let DiskRequest::Replica { group, work: DiskOp::Append(append), .. } = request {
            self.log_bytes += append.entries.iter().map(|entry| entry.body.len()).sum::<usize>();
            self.timed_write.get_or_insert((*group, append.write, now));
        }
    }

    pub fn note_appended(&mut self, group: GroupId, write: u64, now: Instant) {
        if let Some((.., asked)) = self.timed_write.take_if(|it| it.0 == group && it.1 <= write) {
            // A write that ends within the clock's reading is still a measurement. Without it a fast
            // disk would report nothing, and a slow neighbour could be compared with nobody.
            // mutant: instant_sync_counts
            let seconds = (now - asked).max(Duration::from_micros(1)).as_secs_f64();
            self.sync_seconds.0 += seconds;
            self.sync_seconds.1 += seconds * seconds;
        }
    }

    /// The write that is being timed may never finish, through no slowness of the disk.
    pub fn abandon_timed_write(&mut self) {
        self.timed_write = None;
    }

    /// Takes a sample if one is due, and returns a report if one is due and has anything to say.
    /// The worker is not late before `next_timer`, since nothing else need wake it for the sample.
    pub fn sample(
        &mut self,
        now: Instant,
        next_timer: Option<Instant>,
        cpu_time: impl FnOnce() -> Duration,
    ) -> Option<NodeMetrics> {
        if self.sampled.is_some_and(|(at, _)| now < next_sample(at)) {
            return None;
        }
        let cpu = cpu_time();
        let Some((last, timer)) = self.sampled.replace((now, cpu)).zip(next_timer) else {
            *self = MetricsSampler { reported: (now, cpu), ..MetricsSampler::default() };
            self.sampled = next_timer.map(|_| (now, cpu));
            return None;
        };
        let ran_for = |percent, (at, used): (Instant, Duration)| {
            cpu.saturating_sub(used) * 100 >= (now - at) * percent
        };
        let stall = now - next_sample(last.0).max(timer);
        let overslept = stall.min(now - self.last_turn_ended);
        self.wait_meter.note_wake_up(if overslept >= MIN_STALL {
            overslept
        } else {
            Duration::ZERO
        });
        if stall >= MIN_STALL && ran_for(WORKING_PERCENT, last) {
            self.metrics.working = self.metrics.working.max(stall.into());
        } else if stall >= MIN_STALL {
            self.metrics.paused = self.metrics.paused.max(stall.into());
        }
        if now - self.reported.0 < REPORT_INTERVAL {
            return None;
        }
        self.metrics.saturated = ran_for(SATURATED_PERCENT, self.reported);
        Some(self.report(now, cpu)).filter(|metrics| *metrics != NodeMetrics::default())
    }

    fn report(&mut self, now: Instant, cpu: Duration) -> NodeMetrics {
        let (began, used) = std::mem::replace(&mut self.reported, (now, cpu));
        self.metrics.sending_bulk = now < self.sending_bulk_until;
        // Writes are timed one after another, so a stall of any length is only one of them. Weighing
        // each by its length gives what a write that arrives at a random moment would meet.
        let (sum, squares) = std::mem::take(&mut self.sync_seconds);
        let mean = (sum > 0.0).then(|| Duration::from_secs_f64(squares / sum));
        // A write that outlasts the whole interval has already taken that long.
        let unfinished = self.timed_write.filter(|it| it.2 <= began).map(|it| now - it.2);
        self.metrics.sync = mean.max(unfinished).map(Into::into);
        self.metrics.log_rate = (self.log_bytes as f64 / (now - began).as_secs_f64()) as u32;
        self.log_bytes = 0;
        self.metrics.retransmitted = self.take_retransmitted_share();
        self.metrics.starved = self
            .wait_meter
            .end_interval(now - began, cpu.saturating_sub(used), &self.metrics)
            .into();
        self.metrics.full = self.wait_meter.was_full();
        std::mem::take(&mut self.metrics)
    }

    /// The peer that needed the most retransmissions is left out, since the fault may be that peer's.
    fn take_retransmitted_share(&mut self) -> Option<u32> {
        let (worst, _) = self.packets.iter().max_by_key(|(_, count)| count.retransmitted)?;
        let mut total = PacketCount::default();
        for (_, &count) in self.packets.iter().filter(|(peer, _)| *peer != worst) {
            total += count;
        }
        (total.sent >= MIN_PACKETS).then(|| {
            self.packets.clear();
            (f64::from(total.retransmitted) / f64::from(total.sent) * 1e6) as u32
        })
    }
}

fn next_sample(after: Instant) -> Instant {
    Instant(after.0 - after.0 % SAMPLE_INTERVAL.as_nanos() as u64) + SAMPLE_INTERVAL
}

/// Each worker's last two reports, which worker 0 keeps, and when they came.
pub(crate) struct WorkerSamples(Vec<[(NodeMetrics, Instant); 2]>);

impl WorkerSamples {
    pub fn new(workers: u16) -> WorkerSamples {
        WorkerSamples(vec![Default::default(); usize::from(workers)])
    }

    pub fn update(&mut self, worker: u16, metrics: NodeMetrics, now: Instant) {
        let reports = &mut self.0[usize::from(worker)];
        *reports = [(metrics, now), reports[0]];
    }

    /// The metrics of the whole node.
    pub fn total(&self, now: Instant) -> NodeMetrics {
        let mut total = NodeMetrics::default();
        let is_fresh = |(_, at): &&(NodeMetrics, Instant)| now - *at < REPORT_TTL;
        for (metrics, _) in self.0.iter().flatten().filter(is_fresh) {
            total.paused = total.paused.max(metrics.paused);
            total.working = total.working.max(metrics.working);
            total.saturated |= metrics.saturated;
            total.full |= metrics.full;
            total.sending_bulk |= metrics.sending_bulk;
            total.serving |= metrics.serving;
            total.retransmitted = total.retransmitted.max(metrics.retransmitted);
        }
        // One worker with too many leaders is no reason for the others to give up theirs.
        let starved =
            |reports: &[_; 2]| reports.iter().filter(is_fresh).map(|it| it.0.starved).max();
        let mut waits = Vec::from_iter(self.0.iter().map(starved));
        waits.sort_unstable();
        // mutant: one_worker_starves_no_node
        total.starved = waits[waits.len() / 2].unwrap_or_default();
        for (metrics, _) in self.0.iter().map(|[latest, _]| latest).filter(is_fresh) {
            // The workers share one log, so the quickest of them has added least to its time.
            total.sync = total.sync.into_iter().chain(metrics.sync).min();
            total.log_rate = total.log_rate.saturating_add(metrics.log_rate);
        }
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A timer that is always due, as in a busy worker.
    const TIMER: Option<Instant> = Some(Instant(0));

    /// The report of a worker that takes no sample for 300 ms, and runs for `ran` of that time.
    fn after_a_stall(ran: Duration) -> NodeMetrics {
        let mut sampler = MetricsSampler::default();
        assert_eq!(sampler.sample(Instant(0), TIMER, || Duration::ZERO), None);
        sampler.sample(Instant(300_000_000), TIMER, || ran).expect("a stall is worth a report")
    }

    #[test]
    fn a_stall_is_work_only_if_the_thread_ran() {
        let stall = Duration::from_millis(250).into();
        let stopped = after_a_stall(Duration::from_millis(50));
        assert_eq!(stopped, NodeMetrics { paused: stall, ..NodeMetrics::default() });
        let sharing_a_core = after_a_stall(Duration::from_millis(150));
        assert_eq!(sharing_a_core, NodeMetrics { working: stall, ..NodeMetrics::default() });
        assert!(after_a_stall(Duration::from_millis(290)).saturated);
    }

    #[test]
    fn one_long_write_is_not_hidden_by_many_short_ones() {
        let (mut sampler, mut now) = (MetricsSampler::default(), Instant(0));
        sampler.sample(now, TIMER, || Duration::ZERO);
        for (write, millis) in (0..).zip([1; 50].into_iter().chain([200])) {
            sampler.timed_write = Some((GroupId(0), write, now));
            now = now + Duration::from_millis(millis);
            sampler.note_appended(GroupId(0), write, now);
        }
        let metrics = sampler.sample(now, TIMER, || Duration::ZERO).expect("there were writes");
        assert!(metrics.sync > Some(Duration::from_millis(150).into()), "{metrics:?}");
    }

    #[test]
    fn a_write_that_takes_no_measurable_time_is_reported() {
        let mut sampler = MetricsSampler::default();
        sampler.sample(Instant(0), TIMER, || Duration::ZERO);
        sampler.timed_write = Some((GroupId(0), 1, Instant(5)));
        sampler.note_appended(GroupId(0), 1, Instant(5));
        let metrics = sampler.sample(Instant(200_000_000), TIMER, || Duration::ZERO);
        assert!(metrics.is_some_and(|metrics| metrics.sync.is_some()), "{metrics:?}");
    }

    /// What is reported after each peer was sent so many packets, of which so many were repeats.
    fn retransmitted_share(peers: &[(u32, u32)]) -> Option<u32> {
        let mut sampler = MetricsSampler::default();
        sampler.sample(Instant(0), TIMER, || Duration::ZERO);
        for (peer, &(sent, retransmitted)) in (1..).zip(peers) {
            sampler.note_packets(NodeId(peer), PacketCount { sent, retransmitted });
        }
        sampler.sample(Instant(200_000_000), TIMER, || Duration::ZERO)?.retransmitted
    }

    #[test]
    fn loss_is_the_nodes_own_only_if_it_is_towards_several_peers() {
        assert_eq!(retransmitted_share(&[(400, 30), (400, 25)]), Some(62_500));
        assert_eq!(retransmitted_share(&[(400, 200), (400, 0)]), Some(0));
        assert_eq!(retransmitted_share(&[(10, 2), (10, 1)]), None);
    }

    #[test]
    fn an_idle_worker_reports_nothing() {
        let mut sampler = MetricsSampler::default();
        for tick in 0..100 {
            assert_eq!(sampler.sample(Instant(tick * 50_000_100), TIMER, || Duration::ZERO), None);
        }
        for second in 6..10 {
            assert_eq!(sampler.sample(Instant(second << 30), None, || Duration::ZERO), None);
        }
        for heartbeat in (100..200).map(|number| Instant(number * 150_000_000)) {
            assert_eq!(sampler.sample(heartbeat, Some(heartbeat), || Duration::ZERO), None);
        }
    }

    #[test]
    fn a_node_is_starved_only_if_half_of_its_workers_are() {
        let starved = Duration::from_millis(400).into();
        let mut samples = WorkerSamples::new(6);
        let totals = [0, 1, 2].map(|worker| {
            samples.update(worker, NodeMetrics { starved, ..NodeMetrics::default() }, Instant(0));
            samples.total(Instant(0)).starved == starved
        });
        assert_eq!(totals, [false, false, true]);
    }
}
