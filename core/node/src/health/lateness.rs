//! How much longer than usual a round trip takes across the cluster.
//!
//! A full network, or hosts that have too few cores for their nodes, delay every message while each
//! worker looks idle. So ordinary messages carry [`Probe`]s, which time round trips without a packet of
//! their own. A round trip is *late* by what neither the distance to that peer explains, nor the turns
//! of the two workers.
//!
//! The measure stretches timeouts, so no fault of a few nodes may raise it:
//!
//! - It is a median over peers, each of which counts once, however busy it is.
//! - Only a probe that arrives by the direct link counts, so a dead node or a broken link adds nothing.
//! - Nearly all of those peers must find their own round trips late too. Otherwise the fault is this
//!   node's or its zone's, and is to be found as quickly as ever.
//!
//! The congestion window goes by the same round trips, but by their [`Queueing`]. While it is open, load
//! is known to be the cause, and any two late peers stretch the timeouts.

use std::time::Duration;

use tallyport_model::{HashMap, Instant, NodeId, Probe, coverage};

/// The median is over the latest round trips of this many peers.
const PANEL: usize = 15;
/// With fewer peers than this there is no measure. A small cluster has too few links for their
/// remedies to feed an overload.
const MIN_PANEL: usize = 8;
/// A round trip counts for this long, and a probe is echoed for this long.
const SAMPLE_TTL: Duration = Duration::from_millis(1500);
/// A peer is sent at most one probe in this time.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A longer round trip is an echo of an earlier process's clock.
const MAX_ROUND_TRIP_MS: u16 = 10_000;
/// The measure is at most this many times what the peers find.
const MAX_EXCESS_OVER_PEERS: u16 = 4;
/// A peer's distance is its least round trip in this period and the last. A period is longer than
/// most surges, and has at least so many round trips.
const PERIOD: (Duration, u32) = (Duration::from_secs(15), 4);
/// The peers that have been out of touch for this long are forgotten when another is met.
const PEER_TTL: Duration = Duration::from_secs(3600);

/// The timeouts allow for this much lateness already.
const USUAL_LATENESS: Duration = Duration::from_millis(10);
/// Beyond that they grow by this multiple, since the slowest replies are far later than the median.
const GRACE_FACTOR: u32 = 8;
/// A dead leader must still be replaced in time for its intents to be settled.
const MAX_GRACE: Duration = Duration::from_secs(1);
/// The grace falls to nothing over this time, since queues drain and fill again under overload.
const GRACE_MEMORY: Duration = Duration::from_secs(3);

/// The network has room if most of the round trips of this last while were no later than that. An idle
/// node hears its neighbours a little more often.
const ROOM: (Duration, u16) = (Duration::from_millis(500), 40);

/// Two clocks may drift apart by this fraction of the time for which a peer has held a probe.
const DRIFT_DIVISOR: u16 = 6;
/// A queue comes and goes, and a detour does not. So the queueing is at most this many times the amount
/// by which a peer's round trips change, over at least that time.
const QUEUE_PER_CHANGE: u16 = 16;
const REFERENCE_AGE: Duration = Duration::from_millis(200);
/// No round trip counts for more than this in a mean, so that a few slow nodes cannot raise it far.
const MAX_QUEUE_MS: u16 = 250;
/// A period is this many times as long while the lateness is thought to be a queue.
const QUEUEING_PERIODS: u32 = 4;

/// The queues that a worker's round trips meet.
#[derive(Clone, Copy, Default)]
pub(crate) struct Queueing {
    /// The mean over peers, which also shows a queue on only a few of the paths.
    pub delay_ms: u16,
    /// The lateness on which nearly all peers agree.
    pub lateness_ms: u16,
    /// Whether enough peers have been heard lately.
    pub is_current: bool,
    /// How many round trips have ever been timed.
    pub samples: u64,
}

impl Queueing {
    pub fn current_delay_ms(self) -> u16 {
        if self.is_current { self.delay_ms } else { 0 }
    }
}

/// One worker's measure of lateness.
#[derive(Default)]
pub(crate) struct LatenessMeter {
    /// The wait for this worker's own turns, each way.
    pub turn_delay: Duration,
    /// Whether the lateness is thought to be a queue, which must not soon be taken for distance.
    pub is_queueing: bool,
    /// The greatest distance of the peers that have been timed for a whole period, and when it was found.
    farthest: Option<(u16, Instant)>,
    peers: HashMap<NodeId, Peer>,
    /// Oldest first, and one for each peer.
    panel: Vec<Sample>,
    /// The median of this worker's own round trips, the measure, and until when the two hold.
    own_ms: u16,
    lateness_ms: u16,
    expires: Instant,
    queue_ms: u16,
    samples: u64,
    /// The latest peak of the grace, and when it was.
    grace: (Duration, Instant),
}

#[derive(Default)]
struct Peer {
    next_probe: Instant,
    /// Its clock as its latest probe left, less ours as that arrived, and when that was.
    offset: Option<(u16, Instant)>,
    distance: Option<Distance>,
    /// A recent round trip, and by how much it differed from the one that was kept before.
    reference: Option<(RoundTrip, u16)>,
}

#[derive(Clone, Copy)]
struct RoundTrip {
    length_ms: u16,
    held_ms: u16,
    ended: Instant,
}

impl Peer {
    /// Takes a round trip, and returns by how much they have lately changed.
    fn change_at(&mut self, new: RoundTrip) -> u16 {
        let (old, change) = self.reference.get_or_insert((new, u16::MAX));
        if new.ended - old.ended >= REFERENCE_AGE {
            let drift = old.held_ms.abs_diff(new.held_ms) / DRIFT_DIVISOR;
            (*change, *old) = (old.length_ms.abs_diff(new.length_ms).saturating_sub(drift), new);
        }
        *change
    }
}

struct Distance {
    /// The least round trips of the last period and of this one.
    least_ms: [u16; 2],
    period_began: Instant,
    round_trips: u32,
    /// Whether a period has ended. Until then, every round trip may have met a queue.
    is_settled: bool,
}

impl Distance {
    fn new(round_trip: u16, now: Instant) -> Distance {
        Distance { least_ms: [round_trip; 2], period_began: now, round_trips: 0, is_settled: false }
    }

    /// Takes a round trip, and returns the distance.
    fn update(&mut self, round_trip: u16, is_queueing: bool, now: Instant) -> u16 {
        let period = PERIOD.0 * if is_queueing { QUEUEING_PERIODS } else { 1 };
        if now - self.period_began >= period && self.round_trips >= PERIOD.1 {
            let least_ms = [self.least_ms[1], round_trip];
            *self = Distance { least_ms, is_settled: true, ..Distance::new(round_trip, now) };
        }
        self.least_ms[1] = self.least_ms[1].min(round_trip);
        self.round_trips = self.round_trips.saturating_add(1);
        self.least_ms[0].min(self.least_ms[1])
    }
}

struct Sample {
    peer: NodeId,
    at: Instant,
    lateness_ms: u16,
    change_ms: u16,
    /// What that peer finds of its own round trips.
    reported_ms: u16,
}

impl LatenessMeter {
    fn lateness(&self, now: Instant) -> Duration {
        Duration::from_millis(if now < self.expires { self.lateness_ms.into() } else { 0 })
    }

    pub fn queueing(&self, now: Instant) -> Queueing {
        let LatenessMeter { queue_ms: delay_ms, lateness_ms, samples, .. } = *self;
        Queueing { delay_ms, lateness_ms, is_current: now < self.expires, samples }
    }

    /// Whether more messages would pass promptly. Even one peer can show that, but silence cannot.
    pub fn has_room(&self, now: Instant) -> bool {
        let recent = self.panel.iter().filter(|it| now - it.at < ROOM.0);
        let prompt = recent.clone().filter(|it| it.lateness_ms <= ROOM.1);
        2 * prompt.count() > recent.count() && self.grace(now).is_zero()
    }

    /// How much longer than usual a reply should be awaited.
    pub fn grace(&self, now: Instant) -> Duration {
        let (peak, at) = self.grace;
        match GRACE_MEMORY.checked_sub(now - at) {
            Some(left) if !peak.is_zero() => peak.mul_f32(left.div_duration_f32(GRACE_MEMORY)),
            _ => Duration::ZERO,
        }
    }

    /// The probe for a message that is about to go straight to `peer`, if one is due.
    pub fn probe(&mut self, peer: NodeId, now: Instant) -> Option<Probe> {
        let lateness_ms = if now < self.expires { self.own_ms } else { 0 };
        let turn_delay = self.turn_delay;
        let peer = self.peer(peer, now);
        if now < peer.next_probe {
            return None;
        }
        peer.next_probe = now + PROBE_INTERVAL;
        let (sent, offset) = (clock_ms(now), peer.offset.filter(|&(_, at)| now - at < SAMPLE_TTL));
        let echo = offset.map(|(offset, _)| sent.wrapping_add(offset));
        let held_ms = offset.map_or(0, |(_, at)| whole_ms(now - at));
        Some(Probe { sent, echo, held_ms, turn_delay_ms: whole_ms(turn_delay), lateness_ms })
    }

    /// Takes a probe that has come straight from `from`.
    pub fn receive(&mut self, from: NodeId, probe: Probe, now: Instant) {
        let turns_ms =
            whole_ms(self.turn_delay).saturating_add(probe.turn_delay_ms).saturating_mul(2);
        let is_queueing = self.is_queueing;
        let peer = self.peer(from, now);
        peer.offset = Some((probe.sent.wrapping_sub(clock_ms(now)), now));
        // Both clocks are rounded down, so a short round trip may seem to end before it began.
        let round_trip = probe.echo.map(|echo| clock_ms(now).wrapping_sub(echo).wrapping_add(1));
        let Some(round_trip) = round_trip.filter(|&it| it <= MAX_ROUND_TRIP_MS) else {
            return;
        };
        let change =
            peer.change_at(RoundTrip { length_ms: round_trip, held_ms: probe.held_ms, ended: now });
        let drift = probe.held_ms.min(MAX_ROUND_TRIP_MS) / DRIFT_DIVISOR;
        let known = peer.distance.get_or_insert_with(|| Distance::new(round_trip + drift, now));
        let mut distance = known.update(round_trip + drift, is_queueing, now);
        let (is_settled, is_first) = (known.is_settled, known.round_trips == 1);
        match self.farthest {
            Some((farthest, _)) if !is_settled => distance = distance.min(farthest),
            None if !is_settled && is_first => return,
            None if !is_settled => {}
            Some((farthest, at)) if farthest > distance && now - at < PERIOD.0 => {}
            _ => self.farthest = Some((distance, now)),
        }
        let excess = round_trip.saturating_sub(distance);

        self.panel.retain(|it| it.peer != from && now - it.at < SAMPLE_TTL);
        if self.panel.len() == PANEL {
            self.panel.remove(0);
        }
        let (lateness_ms, reported_ms) = (excess.saturating_sub(turns_ms), probe.lateness_ms);
        let change_ms = change.min(lateness_ms);
        self.panel.push(Sample { peer: from, at: now, lateness_ms, change_ms, reported_ms });
        self.update(now);
    }

    fn update(&mut self, now: Instant) {
        self.samples += 1;
        let most = self.mean(|it| it.change_ms) * QUEUE_PER_CHANGE;
        self.queue_ms = self.mean(|it| it.lateness_ms).min(most);
        let Some(spare) = self.panel.len().checked_sub(MIN_PANEL) else { return };
        self.expires = self.panel[spare].at + SAMPLE_TTL;
        self.own_ms = self.quantile(2, |it| it.lateness_ms);
        let most = self.quantile(7, |it| it.reported_ms).saturating_mul(MAX_EXCESS_OVER_PEERS);
        self.lateness_ms = self.own_ms.min(most);
        // Congestion windows gather the queue on the fullest link, where only a few peers meet it.
        let fullest_ms = if self.is_queueing { self.fullest_link_ms() } else { 0 };
        let lateness = self.lateness(now).max(Duration::from_millis(fullest_ms.into()));
        let grace = lateness.saturating_sub(USUAL_LATENESS) * GRACE_FACTOR;
        if grace > self.grace(now) {
            coverage::reached("a late cluster's timeouts are stretched");
            self.grace = (grace.min(MAX_GRACE), now);
        }
    }

    /// The mean of all but the greatest, so that no one peer counts for anything.
    fn mean(&self, figure: impl Fn(&Sample) -> u16) -> u16 {
        let figures = self.panel.iter().map(|it| figure(it).min(MAX_QUEUE_MS));
        let (sum, greatest) = figures.fold((0, 0), |(sum, most), it| (sum + it, it.max(most)));
        (sum - greatest) / (self.panel.len() as u16 - 1).max(1)
    }

    /// The figure that is below those of all but one in so many peers. Ties go to the lower.
    fn quantile(&self, one_in: usize, figure: impl Fn(&Sample) -> u16) -> u16 {
        self.nth_least((self.panel.len() - 1) / one_in, figure)
    }

    /// The lateness of two peers, if two peers find their own round trips late too.
    fn fullest_link_ms(&self) -> u16 {
        let second = self.panel.len() - 2;
        let is_shared = self.nth_least(second, |it| it.reported_ms) > ROOM.1;
        if is_shared { self.nth_least(second, |it| it.lateness_ms) } else { 0 }
    }

    fn nth_least(&self, nth: usize, figure: impl Fn(&Sample) -> u16) -> u16 {
        let mut figures = [0; PANEL];
        figures.iter_mut().zip(&self.panel).for_each(|(slot, sample)| *slot = figure(sample));
        *figures[..self.panel.len()].select_nth_unstable(nth).1
    }

    fn peer(&mut self, node: NodeId, now: Instant) -> &mut Peer {
        if self.peers.len() == self.peers.capacity() && !self.peers.contains_key(&node) {
            self.peers.retain(|_, peer| now - peer.next_probe < PEER_TTL);
        }
        self.peers.entry(node).or_default()
    }
}

fn clock_ms(now: Instant) -> u16 {
    (now.0 / 1_000_000) as u16
}

fn whole_ms(time: Duration) -> u16 {
    time.as_millis().try_into().unwrap_or(u16::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A meter, and the time. Its peers are made up for each round trip.
    #[derive(Default)]
    struct Rig(LatenessMeter, Instant);

    impl Rig {
        /// With twenty peers, which have each answered in this time.
        fn new(round_trip_ms: u16) -> Rig {
            let mut rig = Rig(LatenessMeter::default(), Instant(0) + ms(65_000));
            rig.hear(0..20, round_trip_ms, 0);
            rig
        }

        fn hear(
            &mut self,
            peers: std::ops::Range<u64>,
            round_trip_ms: u16,
            lateness_ms: u16,
        ) -> Duration {
            for peer in peers {
                self.1 = self.1 + ms(1);
                let echo = Some(clock_ms(self.1).wrapping_sub(round_trip_ms));
                self.0.receive(
                    NodeId(peer),
                    Probe { sent: 0, echo, held_ms: 0, turn_delay_ms: 0, lateness_ms },
                    self.1,
                );
            }
            self.0.lateness(self.1)
        }
    }

    #[test]
    fn a_round_trip_leaves_out_the_time_for_which_the_peer_held_the_probe() {
        let (mut near, mut far) = (LatenessMeter::default(), LatenessMeter::default());
        // The nearer clock wraps round meanwhile.
        let (here, there) = (Instant(0) + ms(65_530), Instant(0) + ms(7));
        far.receive(NodeId(1), near.probe(NodeId(2), here).unwrap(), there);
        assert_eq!(near.probe(NodeId(2), here + ms(1)), None);
        near.receive(NodeId(2), far.probe(NodeId(1), there + ms(300)).unwrap(), here + ms(320));
        let Peer { reference, distance, .. } = &near.peers[&NodeId(2)];
        assert_eq!(reference.unwrap().0.length_ms, 21);
        assert_eq!(distance.as_ref().unwrap().least_ms, [21 + 300 / DRIFT_DIVISOR; 2]);
    }

    #[test]
    fn distance_is_not_lateness_and_neither_are_a_workers_own_turns() {
        let mut rig = Rig::new(80);
        assert_eq!(rig.hear(0..20, 80, 100), ms(0));
        assert_eq!(rig.0.grace(rig.1), ms(0));
        rig.0.turn_delay = ms(50);
        assert_eq!(rig.hear(0..20, 180, 100), ms(0));
        rig.0.turn_delay = ms(0);
        assert!(rig.hear(0..20, 180, 100) > ms(95));
        assert!(rig.0.grace(rig.1) > ms(680));
        assert_eq!(rig.0.lateness(rig.1 + SAMPLE_TTL), ms(0));
        assert_eq!(rig.0.grace(rig.1 + GRACE_MEMORY), ms(0));
    }

    #[test]
    fn a_minority_of_peers_counts_for_nothing_however_often_it_is_heard() {
        let mut rig = Rig::new(1);
        rig.hear(0..20, 1, 500);
        assert!((0..50).all(|_| rig.hear(0..7, 500, 500) == ms(0)));
        assert!(rig.hear(0..8, 500, 500) > ms(400));
    }

    #[test]
    fn lateness_that_the_peers_do_not_share_counts_for_nothing() {
        let mut rig = Rig::new(1);
        assert_eq!(rig.hear(0..20, 500, 0), ms(0));
        assert!(rig.0.probe(NodeId(0), rig.1).unwrap().lateness_ms > 490);
    }

    #[test]
    fn a_delay_counts_as_queueing_only_while_it_changes() {
        let mut rig = Rig::new(1);
        let queueing = [101, 101, 121, 121].map(|round_trip_ms| {
            rig.1 = rig.1 + REFERENCE_AGE;
            rig.hear(0..20, round_trip_ms, 0);
            rig.0.queueing(rig.1).delay_ms
        });
        assert_eq!(queueing, [100, 0, 120, 0]);
    }

    #[test]
    fn one_slow_peer_is_no_queueing_but_a_few_are() {
        let mut rig = Rig::new(1);
        rig.hear(0..20, 1, 0);
        rig.1 = rig.1 + REFERENCE_AGE;
        rig.hear(0..1, 2000, 0);
        assert_eq!(rig.0.queueing(rig.1).delay_ms, 0);
        rig.hear(1..4, 2000, 0);
        assert_eq!(rig.0.queueing(rig.1).delay_ms, 3 * MAX_QUEUE_MS / 14);
    }

    #[test]
    fn a_stranger_is_taken_to_be_no_further_than_the_farthest_known_peer() {
        let mut rig = Rig::new(30);
        (0..800).for_each(|_| _ = rig.hear(0..20, 30, 0));
        assert_eq!(rig.hear(100..120, 30, 500), ms(0));
        assert_eq!(rig.hear(200..220, 330, 500), ms(300));
    }

    #[test]
    fn a_lasting_delay_becomes_usual_but_that_of_a_surge_does_not() {
        let mut rig = Rig::new(1);
        assert!((0..700).all(|round| rig.hear(0..20, 101, 100) == ms(100) || round == 0));
        (0..900).for_each(|_| _ = rig.hear(0..20, 101, 100));
        assert_eq!(rig.0.lateness(rig.1), ms(0));
    }
}
