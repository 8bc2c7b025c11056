//! Whether a neighbour was late in one period, and whether it has been so often enough to be suspected.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Instant,
    health::{Cause, Micros, NodeMetrics, Slowness},
};

use crate::limits::lateness::{
    BANDWIDTH_TEST_TTL, COMMON_LOSS, DELAYED_PERIODS, HEAVY_DISK_PERIODS, KEEP_SUSPECTING_AT,
    LOSS_MARGIN_MILLIONTHS, PERIODS_BETWEEN_TESTS, ROUND_TRIP_MARGIN, SLOW_START_ROUND_TRIPS,
    SPREAD_MARGIN, STARVATION_MARGIN, SUSPECT_AT, SYNC_MARGIN, TURNS_WAITED, VERY_LATE,
    WELL_PERIODS,
};

/// One neighbour's answers in one period.
#[derive(Clone, Copy)]
pub struct Sample {
    pub quickest: Duration,
    slowest: Duration,
    answers: u32,
    /// The part of each round trip that the distance to its zone explains.
    distance: Duration,
    metrics: NodeMetrics,
    /// The least time for a synced write, and the least rate of logging, in any answer that had both.
    least_sync: Option<(Micros, u32)>,
}

impl Sample {
    pub fn new(round_trip: Duration, metrics: NodeMetrics) -> Sample {
        Sample {
            quickest: round_trip,
            slowest: round_trip,
            answers: 1,
            distance: Duration::ZERO,
            metrics,
            least_sync: metrics.sync.map(|sync| (sync, metrics.log_rate)),
        }
    }

    pub fn merge(self, later: Sample) -> Sample {
        let metrics = NodeMetrics {
            paused: self.metrics.paused.max(later.metrics.paused),
            working: self.metrics.working.max(later.metrics.working),
            saturated: later.metrics.saturated,
            sending_bulk: self.metrics.sending_bulk || later.metrics.sending_bulk,
            retransmitted: self.metrics.retransmitted.max(later.metrics.retransmitted),
            ..later.metrics
        };
        let (quickest, slowest) =
            (self.quickest.min(later.quickest), self.slowest.max(later.slowest));
        let syncs = self.least_sync.into_iter().chain(later.least_sync);
        let least_sync = syncs.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1)));
        let answers = self.answers.saturating_add(1);
        Sample { quickest, slowest, answers, metrics, least_sync, ..self }
    }

    pub fn at(self, distance: Duration) -> Sample {
        Sample { distance, ..self }
    }

    /// How far its slowest round trip exceeded the distance.
    pub fn worst_delay(&self) -> Duration {
        self.slowest.saturating_sub(self.distance)
    }

    pub fn sync(&self) -> Duration {
        self.metrics.sync.unwrap_or_default().get()
    }

    pub fn log_rate(&self) -> u32 {
        self.metrics.log_rate
    }

    /// How much later a padded ping was answered than the distance and the two nodes' loads explain.
    pub fn delay_from_padding(&self, round_trip: Duration, own: NodeMetrics) -> Duration {
        let loads = self.delay_from_work() + own.paused.max(own.working).get();
        round_trip
            .saturating_sub(ROUND_TRIP_MARGIN + loads + self.distance * SLOW_START_ROUND_TRIPS)
    }

    /// The delay that its own work explains. A node that was paused has a backlog, which is no excuse.
    fn delay_from_work(&self) -> Duration {
        let NodeMetrics { paused, working, .. } = self.metrics;
        if working >= paused { working.get() * TURNS_WAITED } else { Duration::ZERO }
    }
}

/// Why `sample` is much later than the `others`, if it is. `own` is the load of the node that took
/// them.
pub fn lateness(
    sample: Sample,
    others: &[Sample],
    own: NodeMetrics,
    padded: bool,
) -> Option<Slowness> {
    // Moving the leaders of a node that works flat out would only overload another.
    // mutant: busy_is_not_slow
    if others.is_empty() || sample.metrics.saturated {
        return None;
    }
    long_pauses(sample, others, own)
        .or_else(|| lost_packets(sample, others, own))
        .or_else(|| late_answers(sample, others, own, padded))
        .or_else(|| {
            late_syncs((sample.metrics.sync?, sample.metrics.log_rate), sample, others, own)
        })
        // A slow disk takes a large write after the others, and then seems to have more to do than they.
        // That is no excuse if it was as slow while it had little.
        .or_else(|| late_syncs(sample.least_sync?, sample, others, own))
}

/// The wait of the second worst of these neighbours, or of the worst if they are few. Where everybody is
/// overloaded, most are between two backlogs at any one moment.
pub fn common_wait(others: impl Iterator<Item = NodeMetrics>) -> Duration {
    let mut waits =
        Vec::from_iter(others.map(|it| it.paused.max(it.working).max(it.starved).get()));
    waits.sort_unstable();
    let skipped = usize::from(waits.len() > 3);
    waits.into_iter().nth_back(skipped).unwrap_or_default()
}

/// Whether a node's `own` inputs wait for a core far longer than is `usual` among its neighbours.
pub fn starvation(own: NodeMetrics, usual: Duration) -> Option<Slowness> {
    let slowness = Slowness { cause: Cause::Pauses, measured: own.starved, others: usual.into() };
    (own.starved.get() > 2 * usual + STARVATION_MARGIN).then_some(slowness)
}

/// Whether a node keeps pausing while its `neighbours` do not, and even its quickest round trips to them are long.
///
/// A host that takes most cores also starves the machine's network, so its workers may have little to do.
/// Its neighbours then allow for too much, since they take its links' delays for congestion.
pub fn isolation(
    own: NodeMetrics,
    neighbours: impl Iterator<Item = (NodeMetrics, Option<Sample>)> + Clone,
) -> Option<Slowness> {
    let usual = median(neighbours.clone().map(|(metrics, _)| metrics.paused.get()))?;
    let round_trip = median(neighbours.filter_map(|(_, sample)| Some(sample?.quickest)));
    // mutant: isolated_node_hands_over
    let is_isolated = round_trip.is_none_or(|it| it >= VERY_LATE)
        && own.paused.get() > 3 * usual + 2 * ROUND_TRIP_MARGIN;
    is_isolated.then_some(Slowness {
        cause: Cause::Pauses,
        measured: own.paused,
        others: usual.into(),
    })
}

/// A node's own measure of its pauses stays clear when load makes every round trip long.
fn long_pauses(sample: Sample, others: &[Sample], own: NodeMetrics) -> Option<Slowness> {
    let loads = others.iter().map(|other| other.metrics).chain([own]);
    let usual = median(loads.map(|metrics| metrics.paused.get()))?;
    let measured = sample.metrics.paused;
    let limit = 2 * usual + ROUND_TRIP_MARGIN + sample.delay_from_work();
    (measured.get() > limit).then_some(Slowness {
        cause: Cause::Pauses,
        measured,
        others: usual.into(),
    })
}

/// TCP repairs most losses within a few round trips, so too few pings are late to show them. But a
/// transaction needs many packets, and waits for the latest.
fn lost_packets(sample: Sample, others: &[Sample], own: NodeMetrics) -> Option<Slowness> {
    let share = |metrics: NodeMetrics| {
        metrics.retransmitted.map(|share| Duration::from_micros(share.into()))
    };
    // A transfer finds the speed of a link by overfilling it.
    let measured = share(sample.metrics).filter(|_| !sample.metrics.sending_bulk)?;
    let shares = others.iter().map(|other| other.metrics).chain([own]).filter_map(share);
    // A full network drops most from whoever is sending most, and moving leaders only moves that.
    let lossy = shares.clone().filter(|&it| it >= Duration::from_micros(COMMON_LOSS.1)).count();
    let usual = median(shares).filter(|_| lossy < COMMON_LOSS.0)?;
    (measured > 3 * usual + Duration::from_micros(LOSS_MARGIN_MILLIONTHS)).then_some(Slowness {
        cause: Cause::Loss,
        measured: measured.into(),
        others: usual.into(),
    })
}

fn late_answers(
    sample: Sample,
    others: &[Sample],
    own: NodeMetrics,
    padded: bool,
) -> Option<Slowness> {
    let compare = |cause, round_trip: fn(&Sample) -> Duration, allowance: Duration| {
        let excess = |sample: &Sample| round_trip(sample).saturating_sub(sample.distance);
        let usual = median(others.iter().map(excess))?;
        // An occasional long turn does not explain why even the quickest of several answers was late.
        let is_always_late = cause == Cause::Delay && sample.answers >= 3;
        let from_work = sample.delay_from_work() / if is_always_late { TURNS_WAITED } else { 1 };
        let limit = 2 * usual + ROUND_TRIP_MARGIN + from_work + allowance;
        let (measured, others) = (round_trip(&sample).into(), (usual + sample.distance).into());
        (excess(&sample) > limit).then_some(Slowness { cause, measured, others })
    };
    // A long path varies more, and a stall of this node's own may catch only one of the answers.
    let variation = sample.distance / 2 + own.paused.max(own.working).get();
    let slowest = |sample: &Sample| sample.slowest;
    let delay = || compare(Cause::Delay, |sample| sample.quickest, sample.distance / 2);
    if 2 * sample.metrics.paused.get() > sample.slowest.saturating_sub(sample.distance) {
        compare(Cause::Pauses, slowest, variation)
    } else if sample.metrics.sending_bulk && !has_fixed_delay(sample, others) {
        // The transfer would follow its leaders to another node, and fill that node's link instead.
        None
    } else if padded {
        compare(Cause::Bandwidth, slowest, variation + sample.distance * SLOW_START_ROUND_TRIPS)
            // Only the period's first ping was padded.
            .or_else(|| delay().filter(|_| sample.answers > 1))
    } else {
        delay().or_else(|| compare(Cause::Jitter, slowest, variation))
    }
}

/// A queue behind a transfer grows and shrinks. A long delay that varies no more than the round trips
/// of healthy nodes do is not such a queue, so a large value now and then does not hide it.
fn has_fixed_delay(sample: Sample, others: &[Sample]) -> bool {
    let spread = |sample: &Sample| sample.slowest - sample.quickest;
    let usual = median(others.iter().map(spread)).unwrap_or_default();
    sample.answers >= 3
        && sample.quickest >= sample.distance + VERY_LATE
        && spread(&sample) <= 2 * usual + SPREAD_MARGIN
}

/// A disk is compared with those that are given at least half as much to write. If there are none,
/// the others' times are scaled up by how much less they write, which is the most that load explains.
fn late_syncs(
    (measured, log_rate): (Micros, u32),
    sample: Sample,
    others: &[Sample],
    own: NodeMetrics,
) -> Option<Slowness> {
    let loads = others.iter().map(|other| other.metrics).chain([own]);
    let syncs = loads.filter_map(|metrics| Some((metrics.sync?.get(), metrics.log_rate)));
    let comparable = syncs.clone().filter(|&(_, rate)| rate >= log_rate / 2).map(|(sync, _)| sync);
    let scaled = syncs.filter_map(|(sync, rate)| Some(sync * log_rate.checked_div(rate)?));
    let usual = median(comparable).or_else(|| median(scaled))?;
    // The write was timed by a worker, so the worker's own stalls are part of it.
    let limit = 3 * usual + SYNC_MARGIN + sample.delay_from_work() + sample.metrics.paused.get();
    (measured.get() > limit).then_some(Slowness {
        cause: Cause::Disk,
        measured,
        others: usual.into(),
    })
}

/// The delay that most of these neighbours have had at some time in the periods that decide a suspicion.
pub fn common_delay<'a>(histories: impl Iterator<Item = &'a History>) -> Duration {
    let worst = |history: &History| {
        let periods = history.periods.iter().take(SUSPECT_AT.1).filter(|it| !it.padded);
        periods.map(|it| it.worst_delay).max()
    };
    median(histories.filter_map(worst)).unwrap_or_default()
}

/// The higher of the two in the middle, if there are two.
fn median(values: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// One neighbour's recent periods, leaving out those in which it gave no answer.
#[derive(Default)]
pub struct History {
    /// The latest first.
    periods: VecDeque<Period>,
    /// When it was last late without padding.
    late_at: Instant,
    suspicion: Option<Slowness>,
}

struct Period {
    lateness: Option<Slowness>,
    padded: bool,
    quickest: Duration,
    /// How far its slowest round trip exceeded the distance.
    worst_delay: Duration,
}

impl History {
    pub fn record(
        &mut self,
        sample: Sample,
        lateness: Option<Slowness>,
        padded: bool,
        now: Instant,
    ) {
        let worst_delay = sample.worst_delay();
        self.periods.push_front(Period {
            lateness,
            padded,
            quickest: sample.quickest,
            worst_delay,
        });
        self.periods.truncate(KEEP_SUSPECTING_AT.1);
        if lateness.is_some() && !padded {
            self.late_at = now;
        }
    }

    /// A neighbour that `says_slow` is held to the stricter test, as one that is suspected is.
    pub fn update_suspicion(&mut self, says_slow: bool, may_begin: bool) {
        let is_suspect = if self.suspicion.is_some() || says_slow {
            self.is_often_late() || self.is_narrow()
        } else {
            may_begin && self.deserves_suspicion()
        };
        self.suspicion = if is_suspect { self.commonest_lateness() } else { None };
    }

    pub fn withhold_suspicion(&mut self) {
        self.suspicion = None;
    }

    /// Whether it has been late enough for a suspicion to begin.
    pub fn deserves_suspicion(&self) -> bool {
        let (times, periods) = SUSPECT_AT;
        let is_very_late = |it: &Slowness| it.measured.get() >= it.others.get() + VERY_LATE;
        let very_late = self.late(periods).filter(is_very_late).count();
        let is_delay = |it: &Slowness| it.cause == Cause::Delay && is_very_late(it);
        let is_delayed = self.late(DELAYED_PERIODS).filter(is_delay).count() == DELAYED_PERIODS;
        self.is_late(SUSPECT_AT) || very_late >= times - 1 || is_delayed
    }

    /// Whether only its disk has been late, and for no longer than a compaction explains.
    pub fn may_be_compacting(&self) -> bool {
        let is_old = self
            .periods
            .iter()
            .skip(HEAVY_DISK_PERIODS - 1)
            .take(2)
            .any(|it| it.lateness.is_some());
        let is_still_late = self.late(1).next().is_some();
        !(is_old && is_still_late)
            && self.commonest_lateness().is_some_and(|it| it.cause == Cause::Disk)
    }

    /// Whether it has been late enough for a suspicion to go on.
    fn is_often_late(&self) -> bool {
        self.is_late(KEEP_SUSPECTING_AT)
    }

    /// Whether it is suspected only for what is past. A delay must really have shrunk, since any
    /// node looks prompt beside one that is later still.
    pub fn seems_well_again(&self) -> bool {
        let Some(Slowness { cause, measured, others }) = self.suspicion else { return false };
        let is_well = |it: &Period| {
            let has_shrunk = 2 * it.quickest < measured.get() + others.get();
            it.lateness.is_none() && (cause != Cause::Delay || has_shrunk)
        };
        !self.is_narrow() && self.periods.iter().take(WELL_PERIODS).all(is_well)
    }

    fn is_narrow(&self) -> bool {
        self.late(KEEP_SUSPECTING_AT.1).any(|late| late.cause == Cause::Bandwidth)
    }

    pub fn suspicion(&self) -> Option<Slowness> {
        self.suspicion
    }

    pub fn was_late_recently(&self) -> bool {
        self.suspicion.is_some() || self.late(SUSPECT_AT.1).next().is_some()
    }

    /// A narrow link looks well as soon as its leaders have left, and would be choked by their return.
    pub fn needs_bandwidth_test(&self, now: Instant) -> bool {
        let mut latest = self.periods.iter().take(PERIODS_BETWEEN_TESTS);
        self.suspicion.is_some_and(|it| it.cause.is_network())
            && latest.all(|period| period.lateness.is_none() && !period.padded)
            && now - self.late_at < BANDWIDTH_TEST_TTL
    }

    fn is_late(&self, (times, periods): (usize, usize)) -> bool {
        self.late(periods).count() >= times
    }

    fn late(&self, periods: usize) -> impl DoubleEndedIterator<Item = Slowness> {
        self.periods.iter().take(periods).filter_map(|period| period.lateness)
    }

    /// The latest measurement of the cause that was found most often.
    fn commonest_lateness(&self) -> Option<Slowness> {
        let count = |cause| self.late(usize::MAX).filter(|late| late.cause == cause).count();
        self.late(usize::MAX).rev().max_by_key(|late| count(late.cause))
    }
}
