//! The commands of one connection that are under way together, and the order among them.
//!
//! A command with an ID starts as soon as the earlier commands that [share a key](key_order) or the
//! ID with it have been answered. A *plain* command, which has no ID, also follows all earlier plain
//! ones: they go in [batches](batch), one batch at a time. After `CLIENT UNORDERED ON` no command is
//! plain and none waits for another. A reply that is ready early is held until those before it have
//! been written.
//!
//! Only a command that is one request, on keys that it names, is queued here, and so is a [script](scripts). The session runs any
//! other once the pipeline is empty. A command that depends on the time, as `SET ... EX` does, is
//! compiled again when it starts, so that its wait here does not shorten a key's life.

mod batch;
mod key_order;
mod message_order;
mod scripts;
mod span_width;
mod verify;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use tallyport_model::{
    Blob, Instant, coverage,
    request::{Answer, Request},
    step::StepsRef,
};

pub use self::batch::has_succeeded;
use self::{
    batch::Batching,
    key_order::{IDLE_CAPACITY, KeyOrder},
};
use crate::{
    api::{Call, Moment, Response, Sequence},
    client::{Awaited, Client, read_modify_write::ReadModifyWrite},
    limits::{MAX_IN_FLIGHT_BYTES, PIPELINE_WIDTH},
    resp::Replies,
};

#[derive(Default)]
pub struct Pipeline {
    /// The commands whose replies have not been written, in the order sent. The first is unanswered.
    entries: VecDeque<Entry>,
    first: Sequence,
    /// How many commands have left the pipeline that did not fail.
    pub served: u64,
    /// How many have just failed for want of a shard. One response may fail many, or none.
    pub unavailable: usize,
    key_order: KeyOrder,
    /// The commands that are not plain and may start, earliest first, and how many others are in
    /// flight.
    ready: BinaryHeap<Reverse<Sequence>>,
    in_flight: usize,
    /// The unanswered plain commands, in the order sent.
    plain: VecDeque<Sequence>,
    batching: Batching,
    /// Every command from this one on is plain.
    only_plain_from: Sequence,
    /// No command from this one on is anything but a plain write.
    only_plain_writes_from: Sequence,
    /// The memory that the entries' requests take, and that their replies take.
    request_bytes: usize,
    reply_bytes: usize,
    /// How many entries have a read-modify-write, and the latest time that the node has told for them.
    timed: usize,
    pub moment: Option<Moment>,
    /// The node may allow less than [`MAX_IN_FLIGHT_BYTES`].
    pub allowance: Option<usize>,
}

/// What a session knows of a command that has just been compiled.
#[derive(Clone, Copy, Default)]
pub struct Source {
    pub name: &'static str,
    /// Its size as sent, and where in the connection's input it ends.
    pub bytes: usize,
    pub end: u64,
    pub read_at: Instant,
}

#[derive(Default)]
struct Entry {
    source: Source,
    /// It is kept while it is part of a larger batch, in case that has to be split.
    request: Option<Request>,
    /// Nothing, once the command has been answered.
    awaited: Option<Awaited>,
    /// What compiles it, if it depends on the time and may yet have to start.
    read_modify_write: Option<Box<ReadModifyWrite>>,
    reply: Vec<u8>,
    /// The replies to the commands after it that needed no request, or were refused one.
    later_replies: Vec<u8>,
    is_plain: bool,
    must_go_alone: bool,
    has_scripts: bool,
    /// Whether its [scripts] have begun to run in the session.
    is_in_session: bool,
    has_failed: bool,
    /// How many unanswered commands it waits for because of a key or its messages, and which wait for it.
    blockers: u32,
    dependents: Vec<Sequence>,
    /// Its part of [`Pipeline::request_bytes`].
    bytes: usize,
}

impl Pipeline {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// How many plain commands are unanswered.
    pub fn plain_len(&self) -> usize {
        self.plain.len()
    }

    pub fn has_only_plain_writes(&self) -> bool {
        self.only_plain_writes_from <= self.first
    }

    pub fn is_full(&self) -> bool {
        let most = self.allowance.unwrap_or(usize::MAX).min(MAX_IN_FLIGHT_BYTES);
        self.request_bytes + self.reply_bytes > most
    }

    pub fn memory(&self) -> usize {
        let spare_entries = self.entries.capacity() - self.entries.len();
        let keys = self.key_order.memory();
        self.request_bytes + self.reply_bytes + spare_entries * size_of::<Entry>() + keys
    }

    /// Gives back the room that it keeps for the next commands, if it has none now.
    pub fn shrink(&mut self) {
        if self.is_empty() {
            (self.entries, self.plain, self.ready, self.key_order) = Default::default();
        }
    }

    /// Takes over the call that the client's last command has made, if it is of a kind to be queued.
    #[inline]
    pub fn enqueue(&mut self, client: &mut Client, source: Source) {
        let is_one_request = |awaited: &mut Awaited| {
            matches!(awaited, Awaited::Single(_) | Awaited::Exec(_) | Awaited::Outcome)
        };
        let Some(awaited) = client.awaited.take_if(is_one_request) else { return };
        let Some(Call::Request(request)) = client.call.take() else {
            unreachable!("only a request is awaited so")
        };
        self.queue(request, awaited, source, client.is_unordered);
    }

    /// Queues a command that is one request.
    pub fn queue(
        &mut self,
        request: Request,
        awaited: Awaited,
        source: Source,
        is_unordered: bool,
    ) {
        let (id, steps) = id_and_steps(&request);
        let is_plain = id.is_none() && !is_unordered;
        // mutant: plain_follows_ids
        let may_wait = !self.is_empty() && (!is_plain || self.first < self.only_plain_from);
        let bytes = size_of::<Entry>() + source.bytes + steps.as_bytes().len();
        let sequence = self.first + self.entries.len() as u64;
        self.request_bytes += bytes;
        // It is filled in where it stays, since it is too large to be moved cheaply.
        self.entries.push_back(Entry::default());
        let entry = self.entry(sequence);
        (entry.source, entry.awaited, entry.is_plain, entry.bytes) =
            (source, Some(awaited), is_plain, bytes);
        // mutant: batch_watch_alone
        entry.must_go_alone = batch::must_go_alone(steps);
        if !is_unordered {
            let (mut rest, mut only_adds) = (steps.iter().peekable(), id.is_some());
            while let Some(step) = rest.next() {
                only_adds &= step.writes() && step.commutes();
                if rest.peek().is_none_or(|next| !next.has_key_of(step)) {
                    self.use_name(step.key(), sequence, only_adds, may_wait);
                    only_adds = id.is_some();
                }
            }
            id.inspect(|id| self.use_name(id, sequence, false, may_wait));
        }
        if !(is_plain && matches!(request, Request::Write { .. })) {
            self.only_plain_writes_from = sequence + 1;
        }
        if is_plain {
            self.plain.push_back(sequence);
        } else {
            self.only_plain_from = sequence + 1;
            if self.entry(sequence).blockers == 0 {
                self.ready.push(Reverse(sequence));
            }
        }
        self.entry(sequence).request = Some(request);
    }

    /// Attaches its read-modify-write to the command that was queued last.
    pub fn attach_read_modify_write(&mut self, read_modify_write: Box<ReadModifyWrite>) {
        let entry = self.entries.back_mut().expect("a command has just been queued");
        entry.must_go_alone |= read_modify_write.scripts_run_here() == Some(true);
        entry.has_scripts = read_modify_write.scripts_run_here().is_some();
        let bytes = size_of::<ReadModifyWrite>() + read_modify_write.memory();
        (entry.read_modify_write, entry.bytes) = (Some(read_modify_write), entry.bytes + bytes);
        self.request_bytes += bytes;
        self.timed += 1;
    }

    /// Whether the node must tell the time before any more commands start.
    pub fn needs_time(&self, now: Instant) -> bool {
        // mutant: lifetime_from_start
        self.timed > 0 && self.moment.is_none_or(|moment| moment.now < now)
    }

    /// Queues the reply to a command that needed no request. The pipeline must not be empty.
    pub fn enqueue_reply(&mut self, reply: &[u8]) {
        let last = self.entries.back_mut().expect("a reply is queued behind some command");
        last.later_replies.extend_from_slice(reply);
        self.reply_bytes += reply.len();
    }

    /// The same for a reply that has been written, after so many bytes of the output.
    pub fn take_back_reply(&mut self, replies: &mut Replies, unsent: usize) {
        let last = self.entries.back_mut().expect("a reply is queued behind some command");
        self.reply_bytes += replies.unsent().len() - unsent;
        replies.move_back(unsent, &mut last.later_replies);
    }

    /// The request of the next command that is not plain, if one may start. The oldest always may.
    pub fn start_single(&mut self, client: &mut Client) -> Option<(Sequence, Request)> {
        while let Some(&Reverse(sequence)) = self.ready.peek()
            && self.holds_messages(sequence, client)
        {
            self.ready.pop();
        }
        let &Reverse(sequence) = self.ready.peek()?;
        let has_room = self.in_flight < PIPELINE_WIDTH.get()
            && client.async_requests.has_room_for_replies(self.in_flight);
        if !(has_room || sequence == self.first) || !self.may_start(sequence) {
            return None;
        }
        self.ready.pop();
        self.in_flight += 1;
        Some((sequence, self.start_alone(sequence, client)))
    }

    pub fn finish_single(&mut self, client: &mut Client, sequence: Sequence, response: Response) {
        self.in_flight -= 1;
        let Some(response) = self.continue_scripts(client, sequence, response) else {
            return self.ready.push(Reverse(sequence));
        };
        if let Some(bytes) = self.answer(client, sequence, response) {
            client.async_requests.note_reply(bytes);
        }
    }

    pub fn source(&self, sequence: Sequence) -> Source {
        self.entries[(sequence - self.first) as usize].source
    }

    #[inline]
    fn entry(&mut self, sequence: Sequence) -> &mut Entry {
        &mut self.entries[(sequence - self.first) as usize]
    }

    #[inline]
    fn use_name(&mut self, name: &[u8], sequence: Sequence, only_adds: bool, may_wait: bool) {
        match may_wait {
            true => self.order_by(name, sequence, only_adds),
            false => self.key_order.list(name, sequence, only_adds),
        }
    }

    /// Makes a command wait for the unanswered ones that it follows because of this key or ID.
    #[inline(never)]
    fn order_by(&mut self, name: &[u8], sequence: Sequence, only_adds: bool) {
        let (queued, is_plain) = (self.first..sequence, self.entry(sequence).is_plain);
        for earlier in self.key_order.record(name, sequence, only_adds) {
            if !queued.contains(&earlier) {
                continue;
            }
            let earlier = self.entry(earlier);
            // Two plain commands are in order already, and may share a batch.
            // mutant: pipeline_key_order
            let must_wait = earlier.awaited.is_some() && !(is_plain && earlier.is_plain);
            if must_wait && earlier.dependents.last() != Some(&sequence) {
                coverage::reached("a pipelined command waits for another on its key");
                earlier.dependents.push(sequence);
                self.entry(sequence).blockers += 1;
            }
        }
    }

    /// While many replies are held, only the command that they are waiting for may start.
    fn may_start(&self, sequence: Sequence) -> bool {
        sequence == self.first || self.reply_bytes < MAX_IN_FLIGHT_BYTES
    }

    fn start_alone(&mut self, sequence: Sequence, client: &mut Client) -> Request {
        self.note_start(sequence, client);
        self.update_time(sequence);
        if let Some(request) = self.start_scripts(sequence) {
            return request;
        }
        self.drop_read_modify_write(sequence);
        self.entry(sequence).request.take().expect("a command goes alone only once")
    }

    /// Compiles a command again with the present time, if it depends on that. Its keys are the same.
    fn update_time(&mut self, sequence: Sequence) {
        let Some(moment) = self.moment else { return };
        let entry = self.entry(sequence);
        if !entry.is_in_session
            && let Some((request, ending)) =
                entry.read_modify_write.as_mut().and_then(|it| it.recompile_at(moment))
        {
            coverage::reached("a queued command is compiled again with a later time");
            (entry.request, entry.awaited) = (Some(request), Some(ending.into()));
        }
    }

    fn drop_read_modify_write(&mut self, sequence: Sequence) {
        self.timed -= usize::from(self.entry(sequence).read_modify_write.take().is_some());
    }

    fn note_start(&mut self, sequence: Sequence, client: &mut Client) {
        let Source { name, read_at, .. } = self.entry(sequence).source;
        (client.command, client.read_at) = (name, read_at);
    }

    /// Makes a command's reply, and returns its size unless the command failed as a whole.
    fn answer(
        &mut self,
        client: &mut Client,
        sequence: Sequence,
        response: Response,
    ) -> Option<usize> {
        self.unavailable += usize::from(lacks_shard(&response));
        self.answer_by(client, sequence, |client, awaited| client.resume(awaited, response))
    }

    /// The same, with a function that writes the reply.
    #[inline]
    fn answer_by(
        &mut self,
        client: &mut Client,
        sequence: Sequence,
        reply: impl FnOnce(&mut Client, Awaited) -> crate::error::Result,
    ) -> Option<usize> {
        let entry = &mut self.entries[(sequence - self.first) as usize];
        self.timed -= usize::from(entry.read_modify_write.take().is_some());
        let awaited = entry.awaited.take().expect("a command is answered once");
        let before = client.replies.unsent().len();
        let result = reply(client, awaited).map_err(|it| client.replies.error(it));
        let bytes = client.replies.unsent().len() - before;
        entry.has_failed = result.is_err();
        for dependent in std::mem::take(&mut entry.dependents) {
            let entry = self.entry(dependent);
            entry.blockers -= 1;
            if entry.blockers == 0 && !entry.is_plain {
                self.ready.push(Reverse(dependent));
            }
        }
        if sequence == self.first {
            self.write_replies(client);
        } else {
            // mutant: pipeline_reply_order
            self.entry(sequence).reply = client.replies.take_back(before);
            self.reply_bytes += bytes;
        }
        result.ok().map(|()| bytes)
    }

    /// Writes the replies that were held, up to the first command that is unanswered.
    fn write_replies(&mut self, client: &mut Client) {
        while let Some(entry) = self.entries.front().filter(|entry| entry.awaited.is_none()) {
            if let held @ 1.. = entry.reply.len() + entry.later_replies.len() {
                client.replies.append(&entry.reply);
                client.replies.append(&entry.later_replies);
                self.reply_bytes -= held;
            }
            self.request_bytes -= entry.bytes;
            self.first += 1;
            self.served += u64::from(!entry.has_failed);
            self.entries.pop_front();
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(IDLE_CAPACITY);
            self.plain.shrink_to(IDLE_CAPACITY);
            self.ready.shrink_to(IDLE_CAPACITY);
            self.key_order.clear();
        } else {
            self.key_order.prune(self.first);
            // The allowance may have shrunk since this grew.
            if self.entries.capacity() > 4 * self.entries.len().max(IDLE_CAPACITY) {
                self.entries.shrink_to(2 * self.entries.len());
            }
        }
    }
}

pub fn lacks_shard(response: &Response) -> bool {
    matches!(response, Response::Answer(Answer::Unavailable | Answer::Unknown))
}

#[inline]
fn id_and_steps(request: &Request) -> (Option<&Blob>, StepsRef<'_>) {
    match request {
        Request::Read(steps) => (None, steps.view()),
        Request::Write { steps, idempotency_key } => {
            (idempotency_key.as_ref().map(|idempotency_key| &idempotency_key.id), steps.view())
        }
        other => id_and_steps_of_rare(other),
    }
}

#[inline(never)]
fn id_and_steps_of_rare(request: &Request) -> (Option<&Blob>, StepsRef<'_>) {
    match request {
        Request::Abort { idempotency_key, .. } => (Some(&idempotency_key.id), StepsRef::default()),
        Request::Outcome { id } | Request::Peek { id } => (Some(id), StepsRef::default()),
        Request::KeyScan(_)
        | Request::KeyScanAhead(..)
        | Request::ScriptTime { .. }
        | Request::PubSub(_) => (None, StepsRef::default()),
        Request::Publishing(_, request) => id_and_steps(request),
        other => unreachable!("{other:?} is never queued"),
    }
}
