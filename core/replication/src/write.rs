//! One synced write a turn, and the messages that wait for it.
//!
//! No vote, request for votes or acceptance leaves before everything that precedes it is durable.
//! A leader's appends leave at once, while it writes the same entries itself. A change of the
//! commit index alone costs no write.

use std::{collections::VecDeque, mem, time::Duration};

use tallyport_model::{
    Instant, ReplicaId,
    disk::{Append, Discard, EntryKind, LogPressure, Position, ReplicaRecord, Standing, Work},
    probe,
    replication::{Body, Message},
};

use crate::{Group, log, recovery::Verification, wire};

/// Messages that may wait for the disk. Beyond this new ones are lost, as a network might lose them.
const MAX_HELD: usize = 256;

pub(crate) struct Writer {
    /// How many writes have been asked for.
    writes: u64,
    pending: VecDeque<Write>,
    pub unwritten_bytes: usize,
    /// The term and vote last written, and the write that carried them.
    ballot: (u64, u64),
    ballot_write: u64,
    /// Its [`Standing`] has changed, so the next write must carry the record.
    pub is_record_stale: bool,
    /// The last write that carried the record.
    record_write: u64,
    founders: Vec<ReplicaId>,
    /// Messages, each with the write that it waits for.
    held: VecDeque<(u64, Message)>,
    /// How much of the log the disk would like discarded.
    pub trim_wanted: u64,
    pub pressure: LogPressure,
}

struct Write {
    number: u64,
    last: Option<Position>,
    bytes: usize,
    asked: Instant,
}

impl Writer {
    pub fn new(record: &ReplicaRecord) -> Writer {
        Writer {
            writes: 0,
            pending: VecDeque::new(),
            unwritten_bytes: 0,
            ballot: (record.term, record.vote.map_or(raft::INVALID_ID, |vote| vote.0)),
            ballot_write: 0,
            is_record_stale: false,
            record_write: 0,
            founders: record.founders.clone(),
            held: VecDeque::new(),
            trim_wanted: 0,
            pressure: LogPressure::Low,
        }
    }

    fn is_durable(&self, write: u64) -> bool {
        self.pending.front().is_none_or(|oldest| write < oldest.number)
    }

    pub fn longest_wait(&self, age: Instant) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |oldest| age - oldest.asked)
    }
}

impl Group {
    pub(crate) fn is_all_written(&self) -> bool {
        self.writer.pending.is_empty() && self.raft.raft_log.unstable_entries().is_empty()
    }

    /// Writes and sends whatever raft-rs has produced.
    pub(crate) fn flush(&mut self) {
        self.write(Discard::Nothing);
        let mut messages = mem::take(&mut self.raft.msgs);
        for (to, term, mut body) in messages.drain(..).filter_map(wire::from_raft) {
            let awaited = match body {
                Body::Append { .. } | Body::TakeOver => self.writer.ballot_write,
                Body::Alive
                | Body::Canvass { trial: true, .. }
                | Body::Vote { trial: true, .. } => 0,
                _ => self.writer.writes,
            };
            if let Body::Append { entries, .. } = &mut body {
                self.control_append(to, entries);
            }
            self.post_after(awaited, self.message(to, term, body));
        }
        self.raft.msgs = messages;
    }

    /// Sends something that depends on the replica's record, once that is durable.
    pub(crate) fn send_once_recorded(&mut self, to: ReplicaId, body: Body) {
        self.write(Discard::Nothing);
        self.post_after(self.writer.record_write, self.message(to, self.raft.term, body));
    }

    fn post_after(&mut self, write: u64, message: Message) {
        if self.writer.is_durable(write) {
            self.post(message);
        } else if self.writer.held.len() < MAX_HELD {
            self.writer.held.push_back((write, message));
        }
    }

    /// Asks for one write of all that has changed, if anything has.
    pub(crate) fn write(&mut self, discard: Discard) {
        let ballot = (self.raft.term, self.raft.vote);
        let new_ballot = ballot != self.writer.ballot;
        let raft_log = &mut self.raft.raft_log;
        let entries: Vec<_> =
            raft_log.unstable_entries().iter().cloned().map(log::from_raft).collect();
        let mut needs_record = mem::take(&mut self.writer.is_record_stale)
            || new_ballot
            || discard != Discard::Nothing;
        if entries.is_empty() && !needs_record {
            return;
        }
        for entry in &entries {
            self.applier.unapplied_bytes += entry.body.len();
            needs_record |= raft_log.store.append(entry.clone());
            // A change of membership proves the one before it committed. Saving the commit index
            // with it keeps a restart from taking us back by two changes, whose quorums may not meet.
            needs_record |= entry.kind == EntryKind::Membership;
        }
        let last = entries.last().map(|entry| entry.position);
        if let Some(last) = last {
            raft_log.stable_entries(last.index, last.term);
        }

        let writer = &mut self.writer;
        writer.writes += 1;
        if new_ballot {
            (writer.ballot, writer.ballot_write) = (ballot, writer.writes);
        }
        if needs_record {
            writer.record_write = writer.writes;
        }
        let bytes = entries.iter().map(log::weight).sum();
        writer.unwritten_bytes += bytes;
        writer.pending.push_back(Write { number: writer.writes, last, bytes, asked: self.age });
        let record = needs_record.then(|| self.record());
        let write = self.writer.writes;
        self.ask_disk(Work::Append(Append { write, discard, record, entries }));
    }

    fn record(&self) -> ReplicaRecord {
        let has_origin = self.log().start().index <= 1;
        ReplicaRecord {
            replica: self.replica,
            term: self.raft.term,
            vote: (self.raft.vote != raft::INVALID_ID).then_some(ReplicaId(self.raft.vote)),
            commit: self.committed(),
            terms: self.log().terms().to_vec(),
            founders: if has_origin { self.writer.founders.clone() } else { Vec::new() },
            standing: Standing {
                evidence: self.evidence_to_record(),
                incarnation: self.incarnations.own,
                known: self.incarnations.highest.clone(),
                is_diverged: matches!(self.verification, Verification::Diverged),
            },
        }
    }

    pub(crate) fn appended(&mut self, write: u64) {
        while let Some(done) = self.writer.pending.pop_front_if(|oldest| oldest.number <= write) {
            self.writer.unwritten_bytes -= done.bytes;
            if let Some(last) = done.last {
                self.raft.on_persist_entries(last.index, last.term);
            }
        }
        while let Some((_, message)) = self.writer.held.pop_front_if(|held| held.0 <= write) {
            self.post(message);
        }
        self.observe_raft();
    }

    /// Discards what the disk wants gone, as far as the engine has flushed and nobody needs it.
    pub(crate) fn trim(&mut self) {
        let mut through = self.writer.trim_wanted.min(self.applier.flushed);
        if !self.disk_full && self.writer.pressure != LogPressure::Critical {
            through = through.min(self.needed_for_catch_up());
        }
        let Some(applied) = self.applier.applied else { return };
        through = through.min(applied.index);
        if through > self.log().start().index {
            probe::reached("replication: log trimmed");
            self.raft.mut_store().discard_through(through);
            self.write(Discard::Through(through));
        }
    }
}
