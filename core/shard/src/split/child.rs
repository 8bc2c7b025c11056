//! The leader of a group that is being filled by a split. It logs what the parent sends, and keeps
//! nothing in memory that a successor would need.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Address, Clock, Endpoint, GroupId, Instant, Slot,
    codec::{self, Malformed},
    coverage,
    protocol::ToShard,
    records::Outgoing,
    rows::{Change, Changes, Query, Row, names::Prefix},
    split::{Chunk, Handover, Message, Progress, Session},
};

use super::{Ownership, send, sifting::Sifting};
use crate::{
    ids::BatchId,
    limits::{
        split_child::{MAX_BATCH_BYTES, MAX_UNSTORED_BATCHES, REPORT_INTERVAL},
        split_copy::WINDOW,
    },
    outbox::{Letter, Outbox},
    row_keys,
    txn::records::TxnRecords,
};

/// The count of chunks of a copy that has been sifted. No chunk or handover can go on from that.
const SIFTED: u64 = u64::MAX / 2;

/// How much of the copy the group's log has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Received {
    session: Session,
    chunks: u64,
    /// See [`Chunk::keys`].
    keys: Option<u64>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Received);

/// The session that a child's row of progress names.
pub(crate) fn session_in(row: &[u8]) -> Result<Session, Malformed> {
    codec::decode(row).map(|received: Received| received.session)
}

/// What a new shard's replica runs while it leads, until a [`Leader`](crate::Leader) can take over.
pub struct Child {
    group: GroupId,
    /// A slot that the parent keeps, and the parent's leader as it last spoke.
    parent_slot: Slot,
    parent: Option<Address>,
    received: Received,
    /// The chunks of the present session that have overtaken an earlier one, or wait for the next batch.
    early: BTreeMap<u64, Chunk>,
    /// What each batch brings the copy to, until the engine has it.
    unstored: VecDeque<(BatchId, Received)>,
    stored: Received,
    /// The latest session whose copy has been whole, and an index of the log by which it was.
    whole: Option<(Session, u64)>,
    sifting: Option<Sifting>,
    /// The batch that makes the group a shard, and whether the engine has it.
    last_batch: Option<BatchId>,
    is_finished: bool,
    has_news: bool,
    next_report: Instant,
    outbox: Outbox,
}

impl Child {
    /// Whether the answer to [`Leader::txn_records_query`](crate::Leader::txn_records_query) is that
    /// of a group which a split has made a shard.
    pub fn is_shard(rows: &[Row]) -> bool {
        rows.iter().any(|row| *row.name == *row_keys::OWNERSHIP)
    }

    /// Takes over a group that is not yet a shard, from the answer to that query.
    pub fn new(group: GroupId, parent_slot: Slot, rows: &[Row]) -> Result<Child, Malformed> {
        let row = rows.iter().find(|row| *row.name == *row_keys::RECEIVED);
        let received = row.map_or(Ok(Received::default()), |row| codec::decode(&row.value))?;
        Ok(Child {
            group,
            parent_slot,
            parent: None,
            received,
            early: BTreeMap::new(),
            unstored: VecDeque::new(),
            stored: received,
            whole: None,
            sifting: None,
            last_batch: None,
            is_finished: false,
            has_news: false,
            next_report: Instant(0),
            outbox: Outbox::default(),
        })
    }

    /// Takes a message from the parent. Without room on its disks it takes only the handover.
    pub fn receive(&mut self, from: Address, message: Message, has_room: bool, clock: &mut Clock) {
        if self.last_batch.is_some()
            || self.sifting.is_some()
            || self.outbox.size() > MAX_BATCH_BYTES
        {
            return;
        }
        match message {
            Message::Chunk(session, chunk) if has_room && session >= self.received.session => {
                if session > self.received.session {
                    self.begin(session);
                }
                self.has_news |= chunk.number < self.received.chunks;
                if (self.received.chunks..=self.received.chunks + WINDOW as u64)
                    .contains(&chunk.number)
                {
                    self.early.insert(chunk.number, chunk);
                }
                self.log_chunks_in_order();
            }
            Message::Handover(handover) | Message::Offer(handover) if self.can_take(&handover) => {
                let (next, chunks) = (self.received.chunks, handover.chunks.into_iter());
                chunks.filter(|it| it.number >= next).for_each(|it| self.log(it));
                self.last_batch = Some(self.outbox.open_batch());
            }
            Message::Offer(offer) => self.outbox.send(send(from, Message::Refused(offer.session))),
            Message::Handover(handover) if handover.session >= self.received.session => {
                self.finish_alone(clock)
            }
            Message::OnlySettings(term, settings) if term >= self.received.session.term => {
                self.finish_alone(clock);
                Changes::decode(&settings).flatten().for_each(|change| self.outbox.log(change));
            }
            // A parent in doubt answers no ping, so it cannot be found by its slot.
            Message::Ask if from.endpoint != Endpoint::Group(self.group) => self.has_news = true,
            _ => return,
        }
        self.parent = Some(from);
    }

    /// Whether the handover goes on from the copy that the group has.
    fn can_take(&self, handover: &Handover) -> bool {
        let Received { session, chunks: next, .. } = self.received;
        handover.session == session && handover.chunks.iter().any(|it| it.number == next)
    }

    fn begin(&mut self, session: Session) {
        // mutant: split_drops_old_copy
        if self.received.chunks > 0 {
            coverage::reached("split: a child drops an unfinished copy");
            for prefix in Prefix::ALL {
                self.outbox.log(Change::DeleteAll { prefix: &[prefix as u8] });
            }
        }
        self.received = Received { session, chunks: 0, keys: None };
        self.early.clear();
    }

    /// A chunk can be nearly as large as an entry, and then needs a batch to itself.
    fn log_chunks_in_order(&mut self) {
        while let Entry::Occupied(next) = self.early.entry(self.received.chunks)
            && let size = self.outbox.size()
            && (size == 0 || size + next.get().changes.len() <= MAX_BATCH_BYTES)
        {
            let chunk = next.remove();
            self.log(chunk);
        }
    }

    fn log(&mut self, chunk: Chunk) {
        Changes::decode(&chunk.changes).flatten().for_each(|change| self.outbox.log(change));
        // An empty chunk leaves a whole copy whole, though the parent may be unable to count it just then.
        // mutant: split_empty_chunk
        let keys = chunk.keys.or(self.received.keys.filter(|_| chunk.changes.is_empty()));
        (self.received.chunks, self.received.keys) = (chunk.number + 1, keys);
    }

    /// Becomes a shard without the handover, which only a recovery that has lost writes can bring about.
    /// It keeps its copy if that is a state which the parent once had, and otherwise the whole keys of that.
    fn finish_alone(&mut self, clock: &mut Clock) {
        coverage::reached("split: a child has lost what its handover builds on");
        match self.received {
            Received { keys: None, chunks: 1.., .. } => {
                self.early.clear();
                (self.sifting, self.received.chunks) =
                    (Some(Sifting::begin(&mut self.outbox)), SIFTED);
            }
            Received { keys, .. } => self.become_shard(keys.unwrap_or(0), clock),
        }
    }

    fn wants_page(&self) -> bool {
        self.sifting.as_ref().is_some_and(|sifting| {
            let oldest = self.unstored.front().map_or(self.outbox.open_batch(), |it| it.0);
            !sifting.is_loading()
                && sifting.began_in < oldest
                && self.unstored.len() < MAX_UNSTORED_BATCHES
                && self.outbox.size() < MAX_BATCH_BYTES
        })
    }

    /// The rows that it needs next, if it is sifting an unfinished copy.
    pub fn take_query(&mut self) -> Option<Query> {
        self.wants_page().then(|| self.sifting.as_mut()?.take_query())?
    }

    /// Takes the answer to that query.
    pub fn loaded(&mut self, rows: &[Row], clock: &mut Clock) -> Result<(), Malformed> {
        let sifting = self.sifting.as_mut().expect("only a sifting loads rows");
        if let Some(keys) = sifting.loaded(rows, &mut self.outbox)? {
            self.sifting = None;
            self.become_shard(keys, clock);
        }
        Ok(())
    }

    fn become_shard(&mut self, keys: u64, clock: &mut Clock) {
        let at = clock.issue();
        let mut records = TxnRecords::default();
        records.note_commit(at);
        records.write_child_ledger(Slot(0), at, keys, &mut self.outbox);
        let ownership = Ownership { born: Some((self.group, at)), ..Ownership::default() };
        self.outbox.put(row_keys::OWNERSHIP, &ownership);
        self.last_batch = Some(self.outbox.open_batch());
    }

    /// The next log entry, if there is anything new. Entries are counted from 1.
    pub fn take_batch(&mut self) -> Option<Bytes> {
        if self.last_batch.is_none() {
            self.log_chunks_in_order();
        }
        let (batch, logged) = (self.outbox.open_batch(), self.unstored.back());
        if self.last_batch == Some(batch) {
            self.outbox.log(Change::Delete { row: row_keys::RECEIVED });
        } else if logged.map_or(self.stored, |it| it.1) != self.received || self.outbox.size() > 0 {
            self.outbox.put(row_keys::RECEIVED, &self.received);
        } else {
            return None;
        }
        self.unstored.push_back((batch, self.received));
        Some(self.outbox.take_batch())
    }

    /// Every entry up to this one has committed, and can be read from the engine. Only those are
    /// acknowledged, so the copy goes no faster than the engine, which is up to date at the cut.
    pub fn stored(&mut self, batch: u64) {
        while let Some((_, received)) = self.unstored.pop_front_if(|it| it.0 <= BatchId(batch)) {
            (self.stored, self.has_news) = (received, true);
        }
        if self.last_batch.is_some_and(|last| last <= BatchId(batch)) && !self.is_finished {
            self.is_finished = true;
            self.parent.into_iter().for_each(|to| self.outbox.send(send(to, Message::Serving)));
        }
    }

    /// Once the engine holds a whole shard, how many entries this leader has made.
    pub fn finished_after(&self) -> Option<u64> {
        self.last_batch.filter(|_| self.is_finished).map(|batch| batch.0)
    }

    /// When [`Child::report`] is next needed.
    pub fn deadline(&self) -> Option<Instant> {
        self.last_batch.is_none().then_some(if self.has_news || self.wants_page() {
            Instant(0)
        } else {
            self.next_report
        })
    }

    /// How far a replica's log must reach to hold the whole copy, once there is one. `stored` is the
    /// last index that the engine has.
    pub fn whole_from(&mut self, stored: u64) -> Option<u64> {
        let Received { session, keys, .. } = self.stored;
        self.whole = self.whole.filter(|it| it.0 == session).or(keys.map(|_| (session, stored)));
        self.whole.map(|(_, index)| index)
    }

    /// Tells the parent how far it has come, and whether all of its replicas are up to date.
    pub fn report(&mut self, is_replicated: bool, now: Instant) {
        let Received { session, chunks, .. } = self.stored;
        let progress = Message::Progress(Progress { session, chunks, is_replicated });
        self.next_report = now + REPORT_INTERVAL;
        let has_news = std::mem::take(&mut self.has_news);
        self.outbox.send(match self.parent.filter(|_| has_news) {
            Some(parent) => send(parent, progress),
            None => {
                let message = ToShard::Split(Box::new(progress));
                Letter::Tell { to: self.parent_slot, message, routine: false }
            }
        });
    }

    /// The messages that are to be sent. The caller takes them out.
    pub fn outgoing(&mut self) -> &mut Outgoing {
        &mut self.outbox.outgoing
    }
}
