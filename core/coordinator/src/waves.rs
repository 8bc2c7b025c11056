//! The first passes of one turn's reads, which are a *wave*, and the followers that confirm their leaders.
//!
//! A wave's reads share a timestamp and an ID. Each shard gets one [batch](tallyport_model::read_batch)
//! for the simple ones, and one of its followers is asked once for them all. One question to a node
//! names all the shards for which it is asked.
//!
//! ```text
//! coordinator --ReadBatch, Read--> leader      "good if you get this ack from that follower"
//! coordinator --LeaderAckRequest-> follower    "I know of no term after this one"
//! ```
//!
//! Both speak after the reads began, so if they are a majority and agree on the term, no successor
//! had been elected by then. No clock is involved. It is the leader that knows who votes, so it
//! names the ack that is enough. If there is none, it makes a ReadIndex round before it replies. If
//! the ack is late or different, each read is sent again by itself, and asks for such a round.

mod batches;
mod spread;

use slab::Slab;
use tallyport_model::{
    GroupId, Instant, NodeId, Pressure,
    protocol::{LeaderAck, RequestId},
    records::{Held, ToCoordinatorRef},
    request::Ticket,
    step::Steps,
};

pub use self::{
    batches::{Batch, Batches},
    spread::Spread,
};
use crate::{
    admission::{Class, GateId},
    limits::{MAX_SPARE_BATCH_BYTES, MAX_SPARE_WAVES},
    request_ids::{Owner, RequestIds},
    routes::Sent,
};

#[derive(Default)]
pub struct Waves {
    /// The reads that will leave with the next wave.
    pub joining: Vec<Seat>,
    /// How many of those and of the sent ones have no call.
    pub seated: usize,
    pub sent: Slab<Wave>,
    spare: Vec<Wave>,
    #[expect(clippy::vec_box, reason = "each goes to a seat as it is")]
    pub spare_spreads: Vec<Box<Spread>>,
    spare_held: Vec<Held>,
}

#[derive(Default)]
pub struct Wave {
    pub request_id: RequestId,
    pub sent: Sent,
    /// Its members, by their numbers.
    pub seats: Vec<Seat>,
    pub may_have_seated: bool,
    /// How many members are still in this pass, and one more while the wave itself is being worked on.
    users: usize,
    pub followers: Vec<Follower>,
    /// The leaders' replies that wait for their followers' acks.
    pub held: Vec<HeldReply>,
}

/// A member of a wave.
pub enum Seat {
    Read(SeatedRead),
    /// The index and the serial number of a call, which may since have ended.
    Call(u32, u64),
    Empty,
}

/// All that is kept of a simple read, while nothing unusual happens to it.
pub struct SeatedRead {
    pub ticket: Ticket,
    pub submitted: Instant,
    pub steps: Steps,
    /// Its only shard, unless it has a `spread`.
    pub shard: GroupId,
    pub spread: Option<Box<Spread>>,
    /// How long it waited for admission.
    pub waited_micros: u32,
    pub class: Class,
    pub has_worker_permit: bool,
    pub is_pipelined: bool,
    /// Whether it is a [`MergedRead`](tallyport_model::request::Request::MergedRead).
    pub is_merged: bool,
}

impl SeatedRead {
    /// The shards that have yet to answer it.
    pub fn awaited_shards(&self) -> impl Iterator<Item = GroupId> {
        let only = self.spread.is_none().then_some(self.shard);
        self.spread.iter().flat_map(|spread| spread.awaited_shards()).chain(only)
    }

    pub fn permits(&self) -> impl Iterator<Item = GateId> {
        let shards = self.awaited_shards().map(|shard| GateId::Shard(self.class, shard));
        shards.chain(self.has_worker_permit.then_some(GateId::Worker))
    }
}

impl Seat {
    pub fn take_read(&mut self) -> Option<SeatedRead> {
        match std::mem::replace(self, Seat::Empty) {
            Seat::Read(read) => return Some(read),
            other => *self = other,
        }
        None
    }
}

/// A follower that has been asked for its ack.
pub struct Follower {
    pub shard: GroupId,
    pub node: NodeId,
    /// Its answer, once that has come.
    pub answer: Option<Option<LeaderAck>>,
}

pub struct HeldReply {
    pub shard: GroupId,
    /// The node whose answer it awaits.
    pub follower: NodeId,
    pub pressure: Pressure,
    pub reply: Held,
    /// When its reads are sent again, unless they have been. A late ack may still confirm it.
    pub until: Option<Instant>,
}

/// Whether a leader's reply may be used.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Confirmed,
    /// The follower has yet to answer.
    Pending,
    /// No ack will confirm it.
    Refuted,
}

impl Wave {
    #[inline]
    pub fn follower(&self, shard: GroupId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.shard == shard)
    }

    #[inline]
    pub fn judge(&self, shard: GroupId, required: Option<LeaderAck>) -> Verdict {
        // mutant: ack_awaited
        let Some(required) = required else { return Verdict::Confirmed };
        match self.follower(shard).map(|follower| follower.answer) {
            Some(Some(Some(ack))) if ack.satisfies(required) => Verdict::Confirmed,
            Some(None) => Verdict::Pending,
            Some(Some(_)) | None => Verdict::Refuted,
        }
    }
}

impl Waves {
    /// Makes a wave, which the caller must [leave](Waves::leave).
    #[inline]
    pub fn open(&mut self, request_id: RequestId, ids: &mut RequestIds, sent: Sent) -> usize {
        let spare = self.spare.pop().unwrap_or_default();
        let index =
            self.sent.insert(Wave { request_id, sent, may_have_seated: true, users: 1, ..spare });
        ids.claim(request_id, Owner::Wave(index as u32));
        index
    }

    /// Gives a wave its seats, of which so many are members.
    #[inline]
    pub fn fill(&mut self, index: usize, seats: Vec<Seat>, members: usize) {
        let wave = &mut self.sent[index];
        (wave.seats, wave.users) = (seats, wave.users + members);
    }

    /// Keeps a wave until a matching [`Waves::leave`]. Each member does so for as long as its pass lasts.
    #[inline]
    pub fn enter(&mut self, index: usize) {
        self.sent[index].users += 1;
    }

    #[inline]
    pub fn leave(&mut self, index: usize, ids: &mut RequestIds) {
        let wave = &mut self.sent[index];
        wave.users -= 1;
        if wave.users == 0 {
            self.end(index, ids);
        }
    }

    /// A seated read has been answered, by a caller that has entered its wave.
    #[inline]
    pub fn unseat(&mut self, index: usize) {
        self.sent[index].users -= 1;
        self.seated -= 1;
    }

    /// A copy of a reply that must wait.
    #[inline]
    pub fn copy(&mut self, reply: &ToCoordinatorRef) -> Held {
        let Some(mut held) = self.spare_held.pop() else { return Held::of(reply) };
        held.refill(reply);
        held
    }

    /// Takes such a copy back.
    #[inline]
    pub fn keep(&mut self, held: Held) {
        if self.spare_held.len() < MAX_SPARE_WAVES && held.memory() <= MAX_SPARE_BATCH_BYTES {
            self.spare_held.push(held);
        }
    }

    /// The reads that have no call.
    pub fn seated_reads(&self) -> impl Iterator<Item = &SeatedRead> {
        let seats = self.sent.iter().flat_map(|(_, wave)| &wave.seats).chain(&self.joining);
        seats.filter_map(|seat| if let Seat::Read(read) = seat { Some(read) } else { None })
    }

    #[inline(never)]
    fn end(&mut self, index: usize, ids: &mut RequestIds) {
        let mut wave = self.sent.remove(index);
        ids.release(wave.request_id);
        if self.spare.len() < MAX_SPARE_WAVES {
            wave.seats.clear();
            wave.followers.clear();
            wave.held.clear();
            self.spare.push(wave);
        }
    }

    /// How many members keep a wave, when none is being worked on.
    pub fn users(&self) -> usize {
        self.sent.iter().map(|(_, wave)| wave.users).sum()
    }
}
