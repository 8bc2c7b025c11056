//! What nodes measure of themselves and of their neighbours, and the verdict that one is slow.

use std::{fmt, ops::AddAssign, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// From one node's slow-node detector to another's. Any of them may be lost, late or repeated.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a `Pong`.
    Ping(Ping),
    /// Lets the sender of a `Ping` measure the round trip.
    Pong(Pong),
    /// Tells a neighbour what the sender has concluded.
    SuspicionReport(SuspicionReport),
}

/// The start of one measurement of a round trip.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's monotonic clock, in nanoseconds. The answer repeats it.
    pub sent: u64,
    /// Meaningless bytes, which test the bandwidth towards the receiver.
    pub padding: Bytes,
    /// The answer should have so many bytes of padding, to test the bandwidth in the other direction.
    pub answer_padding: usize,
}

/// The answer to a [`Ping`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pong {
    /// Copied from the ping.
    pub sent: u64,
    /// What the answering node has measured of itself, which may explain a late answer.
    pub metrics: NodeMetrics,
    /// Meaningless bytes, if the ping asked for them.
    pub padding: Bytes,
}

/// Sent regularly to each neighbour that the sender watches. Pings queue with requests, to measure
/// what those meet, but this is a control message, which gets through a choked link.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SuspicionReport {
    /// Set while the sender suspects the receiver of being slow.
    pub suspicion: Option<Slowness>,
    /// Set while the sender has accepted that it is slow itself.
    pub own_slowness: Option<Slowness>,
    /// What the sender has measured of itself.
    pub own_metrics: NodeMetrics,
    /// The sender has had a report from the receiver since it sent its last but one.
    pub hears_you: bool,
    /// The sender asks the receiver to watch it in return.
    pub watch_me: bool,
}

/// What a worker, or a whole node, has measured of itself in the last half second or so.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The longest that a timer was late while the thread was not running.
    pub paused: Micros,
    /// The longest that a timer was late because the thread had other work.
    pub working: Micros,
    /// The longest that a worker's inputs usually waited while it was often denied its core.
    pub starved: Micros,
    /// A thread has used nearly all of a core.
    pub saturated: bool,
    /// A worker has had more work than it could take in, for a good part of the time.
    pub full: bool,
    /// It is sending large values or a snapshot, which may fill even a healthy link.
    pub sending_bulk: bool,
    /// Its shards have had requests.
    pub serving: bool,
    /// How long a synced write to the log took, on average over time, if there were any.
    pub sync: Option<Micros>,
    /// Bytes a second that were given to the log.
    pub log_rate: u32,
    /// The share of its packets that TCP had to send again, in millionths, if it sent enough to tell.
    pub retransmitted: Option<u32>,
}

/// How long one worker's work has waited in the last half second or so. All are zero if it had none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// For the worker to finish other work.
    pub work: Micros,
    /// For a core that something else had.
    pub core: Micros,
    /// For a synced write.
    pub disk: Micros,
    /// In the queues of its links, over a round trip.
    pub links: Micros,
    /// In the queue for admission, because the worker is full. That work is in none of its turns.
    pub admission: Micros,
    /// The share of the time that went on turns, with or without a core.
    pub busy_percent: u8,
    /// Bytes a second that it gave to the log.
    pub log_rate: u32,
}

impl Waits {
    /// A wait, or a difference between two, that is too short to act on.
    pub const MARGIN: Duration = Duration::from_millis(4);

    /// The percentage of its turns' time for which the worker was denied a core.
    pub fn denied_percent(self) -> u8 {
        let (core, work) = (u64::from(self.core.0), u64::from(self.work.0));
        (100 * core / (core + work).max(1)) as u8
    }

    /// The part that comes from what the worker itself does.
    pub fn own(self) -> Duration {
        self.work.get() + self.links.get() + self.admission.get()
    }

    /// All of the waits together.
    pub fn total(self) -> Duration {
        self.own() + self.core.get() + self.disk.get()
    }

    /// The mean of two measurements.
    pub fn midpoint(self, other: Waits) -> Waits {
        let mean = |one: Micros, other: Micros| Micros(one.0.midpoint(other.0));
        Waits {
            work: mean(self.work, other.work),
            core: mean(self.core, other.core),
            disk: mean(self.disk, other.disk),
            links: mean(self.links, other.links),
            admission: mean(self.admission, other.admission),
            busy_percent: self.busy_percent.midpoint(other.busy_percent),
            log_rate: self.log_rate.midpoint(other.log_rate),
        }
    }
}

/// A count of the packets that TCP has sent to another node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PacketCount {
    /// How many packets were sent in all.
    pub sent: u32,
    /// How many of those repeated an earlier one.
    pub retransmitted: u32,
}

impl AddAssign for PacketCount {
    fn add_assign(&mut self, more: PacketCount) {
        self.sent = self.sent.saturating_add(more.sent);
        self.retransmitted = self.retransmitted.saturating_add(more.retransmitted);
    }
}

/// A short duration. No value that a peer could send is large enough to overflow a sum.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Micros(u32);

impl Micros {
    /// The same duration, as a [`Duration`].
    pub fn get(self) -> Duration {
        Duration::from_micros(self.0.into())
    }
}

impl From<Duration> for Micros {
    fn from(duration: Duration) -> Micros {
        Micros(duration.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

/// Why a node is thought slow: what was measured of it, and the same measure of its neighbours.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    /// What was measured.
    pub cause: Cause,
    /// The slow node's figure.
    pub measured: Micros,
    /// The figure of the nodes with which it was compared.
    pub others: Micros,
}

impl Slowness {
    /// A disk hangs once a read or a synced write has waited this long.
    pub const HUNG_AFTER: Duration = Duration::from_secs(10);

    /// What a node says of itself while its disk hangs. That needs no comparison with others.
    pub fn hung_disk() -> Slowness {
        let [measured, others] = [Slowness::HUNG_AFTER, Duration::ZERO].map(Micros::from);
        Slowness { cause: Cause::Disk, measured, others }
    }
}

/// The way in which a node is slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// Its process is stopped, or denied a processor, again and again.
    Pauses,
    /// Every answer is late.
    Delay,
    /// Some answers are late, as when packets are lost.
    Jitter,
    /// Large messages are late.
    Bandwidth,
    /// Its synced writes take long.
    Disk,
    /// Its packets have to be sent again. The measure is a share, given as that share of a second.
    Loss,
}

impl Cause {
    /// Whether the fault is in the node's network, rather than in its machine.
    pub fn is_network(self) -> bool {
        matches!(self, Cause::Delay | Cause::Jitter | Cause::Bandwidth | Cause::Loss)
    }
}

impl fmt::Display for Slowness {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let what = match self.cause {
            _ if *self == Slowness::hung_disk() => {
                let seconds = Slowness::HUNG_AFTER.as_secs();
                return write!(
                    f,
                    "its disk hangs: a read or a write has waited for over {seconds} s"
                );
            }
            Cause::Pauses => "its process keeps pausing: it is held up for as much as",
            Cause::Delay => "its network is delayed or congested: a round trip takes at least",
            Cause::Jitter => "its network is lossy or congested: a round trip takes up to",
            Cause::Bandwidth => "its network has little bandwidth: a large message takes",
            Cause::Disk => "its disk is slow: a synced write takes",
            Cause::Loss => {
                let [measured, others] =
                    [self.measured, self.others].map(|share| share.get().as_secs_f64() * 100.0);
                return write!(
                    f,
                    "its network is lossy: it sends {measured:.1}% of its packets again, against {others:.1}% for others"
                );
            }
        };
        let ms = |micros: Micros| micros.get().as_secs_f64() * 1e3;
        write!(
            f,
            "{what} {:.0} ms, against {:.1} ms for others",
            ms(self.measured),
            ms(self.others)
        )
    }
}
