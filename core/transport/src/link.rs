//! One node's end of a link: why it exists, whether it works, and the packets that it writes and reads.

use std::{mem, time::Duration};

use tallyport_model::{
    Instant,
    codec::Malformed,
    frame::{Frame, FramePool},
};

use crate::{
    echo::Echo,
    limits::{
        IDLE, MAX_FRAME_BYTES, NEVER, NEWS_GAP, PACKET_BYTES, PADDING_BYTES, REDIAL_GAP, SILENCE,
    },
    news::News,
    packet::{Head, Item, Parcel, Trail},
    queue::Queue,
    round_trip::RoundTrip,
};

/// What a queued byte is reckoned to delay a frame by, which is its time at a gigabit a second.
const NANOS_PER_BYTE: u64 = 8;

struct Connection {
    echo: Echo,
    /// How much of the news it has been told, and from when more is worth a packet.
    told: (u64, Instant),
    /// What has come of a large frame.
    pieces: Vec<u8>,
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
    /// Until when a frame of this node's would like it to be dialled.
    pub wanted_until: Instant,
    pub queue: Queue,
    /// A fixed link is trusted until it fails. Any other, and one that has failed, must be answered first.
    is_trusted: bool,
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
            wanted_until: Instant(0),
            queue: Queue::default(),
            is_trusted: is_fixed,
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

    /// Begins to dial, if it is closed and has waited long enough.
    pub fn dial(&mut self, now: Instant) -> bool {
        let is_due = self.is_closed() && now >= self.redial.0;
        if is_due {
            self.state = State::Dialling { since: now };
            self.redial = (now + self.redial.1, (self.redial.1 * 2).min(REDIAL_GAP.1));
        }
        is_due
    }

    pub fn open(&mut self, wins_ties: bool) {
        self.queue.rewind();
        self.state = State::Open(Connection {
            echo: Echo::new(wins_ties),
            told: (0, Instant(0)),
            pieces: Vec::new(),
            peer_keeps: false,
            peer_bridges: false,
        });
    }

    pub fn has_timed_out(&self, now: Instant) -> bool {
        match &self.state {
            State::Closed => false,
            State::Dialling { since } => now - *since > RoundTrip::UNKNOWN.dead_after(),
            State::Open(it) => it.echo.silence(now) > it.echo.round_trip.dead_after(),
        }
    }

    /// Marks it as dead, and gives up the frames that it had yet to write.
    pub fn fail(&mut self) -> Queue {
        (self.state, self.is_trusted, self.is_bridge) = (State::Closed, false, false);
        mem::take(&mut self.queue)
    }

    /// How far the peer is behind, on a node whose links usually have such a round trip. A longer one
    /// counts only beyond twice that, since zones differ.
    pub fn lateness(&self, usual: Duration, now: Instant) -> Duration {
        let Some(Connection { echo, .. }) = self.connection() else { return SILENCE.0 };
        let mut lateness = Duration::ZERO;
        // mutant: grid_passes_slow_relays
        lateness += echo.round_trip.usual().saturating_sub(usual * 2);
        // mutant: grid_passes_silent_relays
        if echo.silence(now) > echo.round_trip.overdue_after() {
            lateness += echo.silence(now);
        }
        lateness
    }

    /// How long a frame would wait here to be written.
    pub fn wait(&self, least_gap: Duration, now: Instant) -> Duration {
        let next = self.connection().map(|it| it.echo.next_write(self.queue.has_raft(), least_gap));
        next.unwrap_or(now) - now + Duration::from_nanos(self.queue.bytes() as u64 * NANOS_PER_BYTE)
    }

    /// When it should next be written.
    pub fn due(&self, news: &News, least_gap: Duration) -> Instant {
        let Some(Connection { echo, told, .. }) = self.connection() else { return NEVER };
        let frames = match self.queue.writable(echo.in_flight(), echo.round_trip.window()) {
            0 => NEVER,
            PACKET_BYTES.. => Instant(0),
            _ => self.queue.ready_at().max(echo.next_write(self.queue.has_raft(), least_gap)),
        };
        let news = if told.0 < news.latest() { told.1 } else { NEVER };
        frames.min(news).min(echo.answer_due()).min(echo.probe_due())
    }

    /// Makes the packet that is due, and says whether it is more than a bare answer.
    pub fn write(
        &mut self,
        packet: &mut Vec<u8>,
        news: &News,
        pool: &mut FramePool,
        now: Instant,
    ) -> bool {
        let (is_kept, is_bridge) = (self.is_kept(), self.is_bridge);
        let State::Open(Connection { echo, told, .. }) = &mut self.state else {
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
        if self.queue.bytes() > 0 {
            self.queue.fill(packet, (echo.in_flight(), echo.round_trip.window()), pool);
            self.used_at = now;
        }
        let asks = Head::has_items(packet) || echo.probe_due() <= now;
        let (read, held) = echo.write(asks, packet.len(), now);
        Head { asks, is_kept, is_bridge, read, held }.write(packet);
        asks
    }

    /// Reads a packet, and adds its frames to `arrived`.
    pub fn read(
        &mut self,
        mut packet: &[u8],
        (news, pool): (&mut News, &mut FramePool),
        arrived: &mut Vec<Parcel>,
        now: Instant,
    ) -> Result<(), Malformed> {
        let State::Open(connection) = &mut self.state else {
            return Err(Malformed::new("a packet came on a link that is not open"));
        };
        let (size, head) = (packet.len(), Head::take(&mut packet)?);
        if connection.echo.hear(head, size, now)? {
            (self.is_trusted, self.redial.1) = (true, REDIAL_GAP.0);
        }
        (connection.peer_keeps, connection.peer_bridges) = (head.is_kept, head.is_bridge);
        while !packet.is_empty() {
            let (item, mut body) = Item::take(&mut packet)?;
            let (trail, mut bytes) = match item {
                Item::Padding => continue,
                Item::Report => {
                    news.learn(body)?;
                    continue;
                }
                Item::Piece if connection.pieces.len() + body.len() > MAX_FRAME_BYTES => {
                    return Err(Malformed::new("a frame has no end"));
                }
                Item::Piece => {
                    connection.pieces.extend_from_slice(body);
                    continue;
                }
                Item::LastPiece => (Trail::take(&mut body)?, mem::take(&mut connection.pieces)),
                Item::Frame => (Trail::take(&mut body)?, pool.take()),
            };
            bytes.extend_from_slice(body);
            arrived.push(Parcel { frame: Frame::from_bytes(bytes)?, trail });
            self.used_at = now;
        }
        Ok(())
    }

    fn peer_keeps(&self) -> bool {
        self.connection().is_some_and(|it| it.peer_keeps)
    }

    fn connection(&self) -> Option<&Connection> {
        if let State::Open(connection) = &self.state { Some(connection) } else { None }
    }
}
