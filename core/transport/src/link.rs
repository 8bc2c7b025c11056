//! One node's end of a link: why it exists, whether it works, and the packets that it writes and reads.

use std::{mem, time::Duration};

use tallyport_model::{Instant, NodeId, codec::Malformed};

use crate::{
    budget::{Budget, Reassembly},
    echo::{Echo, Pace},
    gauge::Gauge,
    lateness::Sample,
    limits::{
        BROKEN_AFTER, CROSSED_DIALS, IDLE, LAPSE, NEVER, NEWS_GAP, OUTAGE_MEMORY, PACKET_BYTES,
        PADDING_BYTES, REDIAL_GAP, SAMPLE_LIFETIME, SILENCE,
    },
    news::News,
    packet::{Condition, Head, Item},
    probation::Probation,
    queue::Queue,
    round_trip::RoundTrip,
};

/// What a queued byte is reckoned to delay a frame by, which is its time at a gigabit a second.
const NANOS_PER_BYTE: u64 = 8;

struct Connection {
    echo: Echo,
    /// How much of the news it has been told, and from when more is worth a packet.
    told: (u64, Instant),
    /// The digests of the layouts that it has been told of, and that its peer has. Zero is none.
    told_digest: u64,
    peer_digest: u64,
    pieces: Reassembly,
    /// Until then it does not give way to a connection that the higher ID has made.
    is_preferred_until: Instant,
    peer_condition: Condition,
    peer_keeps: bool,
    peer_bridges: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly every link is open")]
enum State {
    Closed,
    Dialling { since: Instant },
    Open(Connection),
}

pub(crate) struct Link {
    /// It is in this node's layout.
    pub is_fixed: bool,
    /// This node dialled it to reach a majority.
    pub is_bridge: bool,
    /// While maps may differ about it or its peer, until when it is used and reported for their sake.
    pub announced_until: Option<Instant>,
    /// Until when other nodes may count on it, since it has been reported as an extra link.
    pub counted_on_until: Instant,
    /// Until when a frame of this node's would like it to be dialled.
    pub wanted_until: Instant,
    pub queue: Queue,
    /// Its peer has refused a dial since the last connection.
    pub is_refused: bool,
    /// When its peer was first heard through another node since it last answered and was trusted, and through which.
    pub heard_around: Option<(Instant, NodeId)>,
    /// Its peer has been heard only through others for long enough to call it broken.
    pub is_broken: bool,
    /// It was in doubt at the last chores.
    pub was_doubted: bool,
    doubted_at: Instant,
    /// Until when its usual round trip may still show an outage that is over.
    mended_until: Instant,
    /// A fixed link is trusted until it fails. Any other, and one that has failed, must be answered first.
    is_trusted: bool,
    /// Until it is served, an answer does not make the link trusted.
    pub probation: Probation,
    state: State,
    /// When it may next be dialled, and the gap that follows that dial.
    redial: (Instant, Duration),
    used_at: Instant,
}

impl Link {
    pub fn new(is_fixed: bool, now: Instant) -> Link {
        Link {
            is_fixed,
            is_bridge: false,
            announced_until: None,
            counted_on_until: Instant(0),
            wanted_until: Instant(0),
            queue: Queue::default(),
            is_refused: false,
            heard_around: None,
            is_broken: false,
            was_doubted: false,
            doubted_at: NEVER,
            mended_until: Instant(0),
            is_trusted: is_fixed,
            probation: Probation::default(),
            state: State::Closed,
            redial: (now, REDIAL_GAP.0),
            used_at: now,
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state, State::Closed)
    }

    /// Whether other nodes must be told of it to know that it is there.
    pub fn is_extra(&self) -> bool {
        let peer_bridges = self.connection().is_some_and(|it| it.peer_bridges);
        self.is_trusted && (self.is_bridge || peer_bridges || self.announced_until.is_some())
    }

    /// Whether it carries any frame. The others carry only those that need a direct link, so that
    /// they fall idle when those end.
    pub fn is_route(&self) -> bool {
        self.is_trusted && (self.is_fixed || self.peer_keeps()) || self.is_extra()
    }

    pub fn is_kept(&self) -> bool {
        self.is_fixed || self.is_bridge
    }

    pub fn is_unneeded(&self, now: Instant) -> bool {
        !self.is_kept()
            && !self.peer_keeps()
            && now >= self.wanted_until
            && now - self.used_at >= IDLE
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.connection().map(|it| it.echo.round_trip.usual())
    }

    /// What it adds to the node's measure of lateness, if it has lately been timed.
    pub fn sample(&self, now: Instant) -> Option<Sample> {
        let Connection { echo, peer_condition, .. } = self.connection()?;
        let (lateness, change) = echo.round_trip.lateness();
        (echo.round_trip.is_timed() && now - echo.answered_at() < SAMPLE_LIFETIME).then(|| Sample {
            lateness: lateness.as_millis().try_into().unwrap_or(u16::MAX),
            change: change.as_millis().try_into().unwrap_or(u16::MAX),
            reported: peer_condition.lateness_ms,
        })
    }

    pub fn end_period(&mut self) {
        if let State::Open(connection) = &mut self.state {
            connection.echo.round_trip.end_period();
        }
    }

    /// Whether it is dead or in doubt.
    #[inline]
    pub fn is_failing(&self, pace: &Pace, now: Instant) -> bool {
        !self.is_trusted || pace.has_doubt(self.doubted_at, now)
    }

    /// The node through which its peer is heard, once that has gone on for long enough to call it broken.
    pub fn lasting_relay(&self, pace: &Pace, now: Instant) -> Option<NodeId> {
        let (since, relay) = self.heard_around?;
        let has_failed =
            !self.is_trusted || now - self.doubted_at > BROKEN_AFTER.0 + 2 * pace.grace;
        (has_failed && now - since >= BROKEN_AFTER.1).then_some(relay)
    }

    /// Begins to dial, if it is closed and has waited long enough.
    pub fn dial(&mut self, now: Instant) -> bool {
        let is_due = self.is_closed() && now >= self.redial.0;
        if is_due {
            self.state = State::Dialling { since: now };
            self.doubted_at = now + RoundTrip::UNKNOWN.doubted_after();
            self.redial = (now + self.redial.1, (self.redial.1 * 2).min(REDIAL_GAP.1));
        }
        is_due
    }

    /// Takes a new connection, unless it has just taken a preferred one and this is not.
    pub fn open(
        &mut self,
        wins_ties: bool,
        is_preferred: bool,
        pieces: &Budget,
        now: Instant,
    ) -> bool {
        // mutant: grid_crossed_dials
        if !is_preferred && self.connection().is_some_and(|it| now < it.is_preferred_until) {
            return false;
        }
        self.queue.rewind();
        (self.is_refused, self.doubted_at) = (false, NEVER);
        self.state = State::Open(Connection {
            echo: Echo::new(wins_ties),
            told: (0, Instant(0)),
            told_digest: 0,
            peer_digest: 0,
            pieces: Reassembly::new(pieces),
            is_preferred_until: if is_preferred { now + CROSSED_DIALS } else { now },
            peer_condition: Condition::default(),
            peer_keeps: false,
            peer_bridges: false,
        });
        true
    }

    /// In a late cluster, a new connection would only add to the load.
    pub fn has_timed_out(&self, pace: &Pace, now: Instant) -> bool {
        let (silence, round_trip) = match &self.state {
            State::Closed => return false,
            State::Dialling { since } => (now - *since, &RoundTrip::UNKNOWN),
            State::Open(it) => (now - it.echo.silent_since().unwrap_or(now), &it.echo.round_trip),
        };
        silence > round_trip.dead_after() + 2 * pace.grace
    }

    /// Marks it as dead, and gives up the frames that it had yet to write.
    pub fn fail(&mut self) -> Queue {
        (self.state, self.is_trusted, self.is_bridge) = (State::Closed, false, false);
        mem::take(&mut self.queue)
    }

    pub fn gauge(&self, pace: &Pace) -> Gauge {
        let mut gauge = Gauge {
            round_trip: SILENCE.0.as_nanos() as u64,
            silent_since: NEVER,
            overdue_at: NEVER,
            doubted_at: if self.is_trusted { self.doubted_at } else { Instant(0) },
            free_at: Instant(0),
            is_weak: false,
        };
        if let Some(Connection { echo, peer_condition, .. }) = self.connection() {
            gauge.round_trip = echo.round_trip.usual().as_nanos() as u64;
            if let Some(since) = echo.silent_since() {
                (gauge.silent_since, gauge.overdue_at) =
                    (since, since + echo.round_trip.overdue_after());
            }
            let next = echo.next_write(self.queue.has_raft(), pace).max(self.used_at);
            gauge.free_at = Instant(next.0 + self.queue.bytes() as u64 * NANOS_PER_BYTE);
            gauge.is_weak = peer_condition.is_weak;
        }
        gauge
    }

    /// Whether it has lately mended, and is not late by its latest round trip.
    pub fn has_recovered(&self, pace: &Pace, now: Instant) -> bool {
        self.connection().filter(|_| now < self.mended_until).is_some_and(|it| {
            let round_trip = it.echo.round_trip.latest().as_nanos() as u64;
            !Gauge { round_trip, ..self.gauge(pace) }.is_late(pace, now)
        })
    }

    /// When it should next be written.
    pub fn due(&self, news: &News, pace: &Pace) -> Instant {
        let Some(Connection { echo, told, .. }) = self.connection() else { return NEVER };
        let frames = match self.queue.writable(echo.in_flight(), echo.round_trip.window()) {
            0 => NEVER,
            PACKET_BYTES.. => Instant(0),
            _ => self.queue.ready_at().max(echo.next_write(self.queue.has_raft(), pace)),
        };
        let news = if told.0 < news.latest() { told.1 } else { NEVER };
        frames.min(news).min(echo.answer_due()).min(echo.probe_due())
    }

    /// Makes the packet that is due, and says whether it is more than a bare answer.
    pub fn write(
        &mut self,
        packet: &mut Vec<u8>,
        (news, digest): (&News, u64),
        condition: Condition,
        now: Instant,
    ) -> bool {
        // A link that only one end reported would let that end think itself joined, with no way back to it.
        // mutant: grid_both_ends_report
        let is_bridge = self.is_bridge || self.announced_until.is_some();
        let (is_kept, is_shunned) = (self.is_kept(), !self.probation.is_served(now));
        let State::Open(Connection { echo, told, told_digest, .. }) = &mut self.state else {
            unreachable!("only an open link is ever due")
        };
        Head::reserve(packet);
        // mutant: grid_pads_first_packet
        if !self.is_trusted && echo.is_unwritten() {
            Item::Padding.write(None, &[0; PADDING_BYTES], packet);
        }
        if told.0 < news.latest() {
            *told = (news.tell(told.0, packet), now + NEWS_GAP);
        }
        if mem::replace(told_digest, digest) != digest {
            Item::Digest.write(None, &digest.to_le_bytes(), packet);
        }
        if self.queue.bytes() > 0 {
            self.used_at = now;
        }
        self.queue.fill(packet, (echo.in_flight(), echo.round_trip.window()));
        let asks = Head::has_items(packet) || echo.probe_due() <= now;
        let answer = echo.write(asks, packet.len(), now);
        Head { asks, is_kept, is_bridge, is_shunned, condition, answer }.write(packet);
        if self.doubted_at == NEVER {
            self.doubted_at = echo.doubted_at();
        }
        asks
    }

    pub fn read_part(&mut self, now: Instant) {
        if let State::Open(connection) = &mut self.state {
            connection.echo.hear_part(now);
        }
    }

    /// Takes the head from a packet, and says whether it answers anything new.
    pub fn read_head(&mut self, packet: &mut &[u8], now: Instant) -> Result<bool, Malformed> {
        let lapse = self.lapse(now);
        let State::Open(connection) = &mut self.state else {
            return Err(Malformed::new("a packet came on a link that is not open"));
        };
        let (size, head) = (packet.len(), Head::take(packet)?);
        let answers = connection.echo.hear(head, size, now)?;
        if answers {
            // mutant: grid_probation
            if let Some(began) = lapse {
                self.probation.note_lapse(began, now);
            }
            if !self.is_trusted || self.heard_around.is_some() {
                // mutant: grid_forgives_outage
                self.mended_until = now + OUTAGE_MEMORY;
            }
            self.is_trusted = self.probation.is_served(now) && !head.is_shunned;
            self.redial.1 = REDIAL_GAP.0;
            self.heard_around.take_if(|_| self.is_trusted);
        }
        (self.doubted_at, connection.peer_condition) =
            (connection.echo.doubted_at(), head.condition);
        (connection.peer_keeps, connection.peer_bridges) = (head.is_kept, head.is_bridge);
        Ok(answers)
    }

    /// What has come of a large frame, on a link that is open.
    pub fn pieces(&mut self) -> &mut Reassembly {
        let State::Open(connection) = &mut self.state else { unreachable!("its head was read") };
        &mut connection.pieces
    }

    pub fn note_digest(&mut self, digest: u64) {
        if let State::Open(connection) = &mut self.state {
            connection.peer_digest = digest;
        }
    }

    /// The digest of its peer's layout, if that has one.
    pub fn peer_digest(&self) -> Option<u64> {
        self.connection().map(|it| it.peer_digest).filter(|&digest| digest != 0)
    }

    pub fn note_use(&mut self, now: Instant) {
        self.used_at = now;
    }

    /// When its trouble began, if an answer now would end a silence that is the link's own fault.
    /// A node that was paused or cut off may be heard through others just before its link answers.
    fn lapse(&self, now: Instant) -> Option<Instant> {
        let (since, _) = self.heard_around.filter(|_| self.is_fixed)?;
        let Connection { echo, .. } = self.connection()?;
        let has_lapsed = if self.is_trusted {
            now - since >= LAPSE.max(since - self.doubted_at)
        } else if echo.round_trip.is_timed() {
            now - echo.silent_since()? > echo.round_trip.prompt_within()
        } else {
            self.is_broken
        };
        has_lapsed.then_some(since)
    }

    fn peer_keeps(&self) -> bool {
        self.connection().is_some_and(|it| it.peer_keeps)
    }

    fn connection(&self) -> Option<&Connection> {
        if let State::Open(connection) = &self.state { Some(connection) } else { None }
    }
}
