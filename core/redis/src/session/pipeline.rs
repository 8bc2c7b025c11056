//! The commands of one connection that are under way together, and the order among them.
//!
//! A command with an ID starts as soon as the earlier commands that [share a key](key_order) or the
//! ID with it have been answered. A *plain* command, which has no ID, also follows all earlier plain
//! ones: they go in [batches](batch), one batch at a time. After `CLIENT UNORDERED ON` no command is
//! plain and none waits for another. A reply that is ready early is held until those before it have
//! been written.
//!
//! Only a command that is one request, on keys that it names, is queued here, and so is a [script](scripts). The session runs any
//! other once the pipeline is empty. A command's wait here must not shorten a key's life. So its
//! [lifetimes](crate::plan::lifetimes) are postponed when it starts, and one that needs the time for more is compiled again.

mod batch;
mod entry;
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
    Instant, coverage,
    request::{Answer, Request, Snapshot},
    step::{StepsRef, UnixMillis},
};

use self::{
    batch::Batching,
    entry::{Entry, Rare, StepQueue, id_and_steps},
    key_order::KeyOrder,
};
pub use self::{batch::has_succeeded, entry::Source};
use crate::{
    api::{Call, Caller, Moment, Response, Sequence},
    client::{Awaited, Client, read_modify_write::ReadModifyWrite},
    limits::{
        MAX_IN_FLIGHT_BYTES, PIPELINE_WIDTH, PROMPT_RUN, key_order::IDLE_CAPACITY,
        pipeline_entry::MAX_QUEUED_STEP_BYTES,
    },
    resp::Replies,
};

#[derive(Default)]
pub struct Pipeline {
    /// The commands whose replies have not been written, in the order sent. The first is unanswered.
    entries: VecDeque<Entry>,
    first: Sequence,
    /// The steps of those that have no request of their own.
    steps: StepQueue,
    /// How many commands have left the pipeline that did not fail.
    pub served: u64,
    /// How many have just failed for want of a shard. One response may fail many, or none.
    pub unavailable: usize,
    key_order: KeyOrder,
    /// The keys of the commands from this one on are only in `steps`, since none has had to be looked up.
    unlisted_from: Sequence,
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
        let tables = self.key_order.memory() + self.steps.spare_bytes();
        self.request_bytes + self.reply_bytes + spare_entries * size_of::<Entry>() + tables
    }

    /// Whether another request may be able to start now that one has, or its length is worth noting.
    #[inline]
    pub fn needs_poll(&self) -> bool {
        let may_start = !self.ready.is_empty() || self.batch_len() == 0 && !self.plain.is_empty();
        may_start || self.len() > PROMPT_RUN || self.len() > 1 && self.is_full()
    }

    /// Gives back the room that it keeps for the next commands, if it has none now.
    pub fn shrink(&mut self) {
        if self.is_empty() {
            (self.entries, self.steps, self.plain, self.ready, self.key_order) = Default::default();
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
        self.attach_origin(client.origin.take());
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
        let is_write = matches!(request, Request::Write { .. });
        if id.is_none()
            && (is_write || matches!(request, Request::Read(_)))
            && steps.as_bytes().len() <= MAX_QUEUED_STEP_BYTES
        {
            return self.queue_steps(steps, is_write, awaited, source, is_unordered);
        }
        let is_plain = id.is_none() && !is_unordered;
        let mut entry = Entry::new(source, awaited, self.steps.nothing(), is_write, is_plain);
        entry.bytes += size_of::<Rare>() + steps.as_bytes().len();
        let (sequence, may_wait) = self.add(entry, steps);
        if !is_unordered {
            self.note_names(id.map(|id| &**id), steps, sequence, may_wait);
        }
        let entry = self.entry(sequence);
        entry.rare().request = Some(request);
        if !is_plain && entry.blockers == 0 {
            self.ready.push(Reverse(sequence));
        }
    }

    /// The same for a small read or write that has no ID.
    #[inline(always)]
    pub fn queue_steps(
        &mut self,
        steps: StepsRef,
        is_write: bool,
        awaited: Awaited,
        source: Source,
        is_unordered: bool,
    ) {
        let entry = Entry::new(source, awaited, self.steps.push(steps), is_write, !is_unordered);
        match self.add(entry, steps) {
            (sequence, _) if is_unordered => self.ready.push(Reverse(sequence)),
            (sequence, true) => self.note_names(None, steps, sequence, true),
            (_, false) => {}
        }
    }

    /// Returns the command's number, and whether it may have to wait for another because of a key.
    #[inline(always)]
    fn add(&mut self, mut entry: Entry, steps: StepsRef) -> (Sequence, bool) {
        // mutant: plain_follows_ids
        let may_wait = !self.is_empty() && (!entry.is_plain || self.first < self.only_plain_from);
        let sequence = self.first + self.entries.len() as u64;
        // mutant: batch_watch_alone
        entry.must_go_alone = batch::must_go_alone(steps);
        if !(entry.is_plain && entry.is_write) {
            self.only_plain_writes_from = sequence + 1;
        }
        match entry.is_plain {
            true => self.plain.push_back(sequence),
            false => self.only_plain_from = sequence + 1,
        }
        self.request_bytes += entry.bytes;
        self.entries.push_back(entry);
        (sequence, may_wait)
    }

    /// Says from when the lifetimes of the command that was queued last count, if it has any.
    #[inline]
    pub fn attach_origin(&mut self, origin: Option<UnixMillis>) {
        if origin.is_some() {
            self.last_with_rare().rare().origin = origin;
        }
    }

    /// Attaches its read-modify-write to the command that was queued last.
    pub fn attach_read_modify_write(&mut self, read_modify_write: Box<ReadModifyWrite>) {
        let bytes = size_of::<ReadModifyWrite>() + read_modify_write.memory();
        let entry = self.last_with_rare();
        entry.must_go_alone |= read_modify_write.must_go_alone();
        entry.has_scripts = read_modify_write.scripts_run_here().is_some();
        entry.rare().read_modify_write = Some(read_modify_write);
        entry.bytes += bytes;
        self.request_bytes += bytes;
        self.timed += 1;
    }

    /// The command that was queued last, which is charged for having a rare part.
    #[inline(never)]
    fn last_with_rare(&mut self) -> &mut Entry {
        let entry = self.entries.back_mut().expect("a command has just been queued");
        let bytes = if entry.rare.is_none() { size_of::<Rare>() } else { 0 };
        (entry.bytes, self.request_bytes) = (entry.bytes + bytes, self.request_bytes + bytes);
        entry
    }

    /// Whether the node must tell the time before any more commands start.
    pub fn needs_time(&self, now: Instant) -> bool {
        // mutant: lifetime_from_start
        self.timed > 0 && self.moment.is_none_or(|moment| moment.now < now)
    }

    /// Queues the reply to a command that needed no request. The pipeline must not be empty.
    pub fn enqueue_reply(&mut self, reply: &[u8]) {
        let last = self.entries.back_mut().expect("a reply is queued behind some command");
        last.held.extend_from_slice(reply);
        self.reply_bytes += reply.len();
    }

    /// The same for a reply that has been written, after so many bytes of the output.
    pub fn take_back_reply(&mut self, replies: &mut Replies, unsent: usize) {
        let last = self.entries.back_mut().expect("a reply is queued behind some command");
        self.reply_bytes += replies.unsent().len() - unsent;
        replies.move_back(unsent, &mut last.held);
    }

    /// The request of the next command that is not plain, if one may start. The oldest always may.
    #[inline]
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
        self.tidy();
    }

    /// Answers a queued read or a batch of them from borrowed outputs, unless anything about that is
    /// unusual. Says whether it has.
    #[inline(never)]
    pub fn finish_read(&mut self, client: &mut Client, caller: Caller, snapshot: Snapshot) -> bool {
        match caller {
            // A script may go on to a further request.
            _ if self.timed > 0 => return false,
            Caller::Queued(sequence) => {
                self.in_flight -= 1;
                let reply = |client: &mut Client, awaited| client.resume_read(awaited, snapshot);
                if let Some(bytes) = self.answer_by(client, sequence, reply) {
                    client.async_requests.note_reply(bytes);
                }
            }
            Caller::Batch if self.is_plain_success(snapshot.outputs) => {
                self.finish_reads(client, snapshot)
            }
            _ => return false,
        }
        self.tidy();
        true
    }

    pub fn source(&self, sequence: Sequence) -> Source {
        self.entries[(sequence - self.first) as usize].source
    }

    #[inline(always)]
    fn entry(&mut self, sequence: Sequence) -> &mut Entry {
        &mut self.entries[sequence.wrapping_sub(self.first) as usize]
    }

    /// Notes which keys and ID the last command uses, after those of all the earlier ones.
    #[inline(never)]
    fn note_names(&mut self, id: Option<&[u8]>, steps: StepsRef, last: Sequence, may_wait: bool) {
        // mutant: unlisted_uses_count
        for earlier in self.unlisted_from.max(self.first)..last {
            let steps = self.steps.get(self.entries[(earlier - self.first) as usize].place);
            steps.iter().for_each(|step| self.key_order.list(step.key(), earlier, false));
        }
        self.unlisted_from = last + 1;
        let mut use_name = |name, only_adds| match may_wait {
            true => self.order_by(name, last, only_adds),
            false => self.key_order.list(name, last, only_adds),
        };
        let (mut rest, mut only_adds) = (steps.iter().peekable(), id.is_some());
        while let Some(step) = rest.next() {
            only_adds &= step.writes() && step.commutes();
            if rest.peek().is_none_or(|next| !next.has_key_of(step)) {
                use_name(step.key(), only_adds);
                only_adds = id.is_some();
            }
        }
        id.into_iter().for_each(|id| use_name(id, false));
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
            if must_wait && earlier.dependents().last() != Some(&sequence) {
                coverage::reached("a pipelined command waits for another on its key");
                earlier.rare().dependents.push(sequence);
                self.entry(sequence).blockers += 1;
            }
        }
    }

    /// While many replies are held, only the command that they are waiting for may start.
    fn may_start(&self, sequence: Sequence) -> bool {
        sequence == self.first || self.reply_bytes < MAX_IN_FLIGHT_BYTES
    }

    #[inline(always)]
    fn start_alone(&mut self, sequence: Sequence, client: &mut Client) -> Request {
        let entry = &mut self.entries[sequence.wrapping_sub(self.first) as usize];
        assert!(!std::mem::replace(&mut entry.has_started, true), "a command goes alone once");
        (client.command, client.read_at) = (entry.source.name, entry.source.read_at);
        match entry.rare {
            None => entry.request_of(self.steps.get(entry.place).to_steps()),
            Some(_) => self.start_rare(sequence, client),
        }
    }

    #[inline(never)]
    fn start_rare(&mut self, sequence: Sequence, client: &mut Client) -> Request {
        self.update_time(sequence);
        let entry = &mut self.entries[(sequence - self.first) as usize];
        entry.has_started = true;
        let own = entry.rare().request.take();
        let mut request =
            own.unwrap_or_else(|| entry.request_of(self.steps.get(entry.place).to_steps()));
        client.postpone(&mut request, entry.rare().origin);
        entry.date_reply(client.time);
        match entry.start_scripts() {
            Some(true) => return Request::ScriptTime { work: 0 },
            Some(false) => {}
            None => self.timed -= usize::from(entry.rare().read_modify_write.take().is_some()),
        }
        request
    }

    /// Compiles a command again with the present time, if it depends on that. Its keys are the same.
    #[inline]
    fn update_time(&mut self, sequence: Sequence) {
        let Some(moment) = self.moment.filter(|_| self.timed > 0) else { return };
        let entry = self.entry(sequence);
        if !entry.is_in_session
            && let Some(compiler) = entry.rare.as_mut().and_then(|it| it.read_modify_write.as_mut())
            && let Some((request, ending)) = compiler.recompile_at(moment)
        {
            coverage::reached("a queued command is compiled again with a later time");
            entry.set_request(request);
            entry.awaited = Some(ending.into());
        }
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

    /// The same, with a function that writes the reply. The pipeline must be [tidied](Pipeline::tidy) afterwards.
    #[inline(always)]
    fn answer_by(
        &mut self,
        client: &mut Client,
        sequence: Sequence,
        reply: impl FnOnce(&mut Client, Awaited) -> crate::error::Result,
    ) -> Option<usize> {
        let entry = &mut self.entries[sequence.wrapping_sub(self.first) as usize];
        let awaited = entry.awaited.take().expect("a command is answered once");
        let before = client.replies.unsent().len();
        let result = reply(client, awaited).map_err(|it| client.replies.error(it));
        let bytes = client.replies.unsent().len() - before;
        entry.has_failed = result.is_err();
        if let Some(rare) = entry.rare.take() {
            self.release(rare);
        }
        if sequence == self.first {
            self.write_replies(client);
        } else {
            // mutant: pipeline_reply_order
            client.replies.move_before(before, &mut self.entry(sequence).held);
            self.reply_bytes += bytes;
        }
        result.ok().map(|()| bytes)
    }

    /// Lets go the commands that were waiting for one that has been answered.
    #[inline(never)]
    #[expect(clippy::boxed_local, reason = "it is freed here, out of line")]
    fn release(&mut self, rare: Box<Rare>) {
        self.timed -= usize::from(rare.read_modify_write.is_some());
        for &dependent in &rare.dependents {
            let entry = self.entry(dependent);
            entry.blockers -= 1;
            if entry.blockers == 0 && !entry.is_plain {
                self.ready.push(Reverse(dependent));
            }
        }
    }

    /// Writes the replies that were held, up to the first command that is unanswered.
    #[inline(always)]
    fn write_replies(&mut self, client: &mut Client) {
        while self.entries.front().is_some_and(|entry| entry.awaited.is_none())
            && let Some(Entry { held, bytes, has_failed, .. }) = self.entries.pop_front()
        {
            if !held.is_empty() {
                client.replies.append(&held);
                self.reply_bytes -= held.len();
            }
            self.request_bytes -= bytes;
            self.first += 1;
            self.served += u64::from(!has_failed);
        }
    }

    /// Forgets what it knew of the commands that have left.
    #[inline(never)]
    fn tidy(&mut self) {
        let Some(first) = self.entries.front() else {
            if self.entries.capacity() > IDLE_CAPACITY {
                self.entries.shrink_to(IDLE_CAPACITY);
                self.plain.shrink_to(IDLE_CAPACITY);
                self.ready.shrink_to(IDLE_CAPACITY);
            }
            self.steps.clear();
            return self.key_order.clear();
        };
        self.steps.drop_before(first.place);
        self.key_order.prune(self.first);
        // The allowance may have shrunk since this grew.
        if self.entries.capacity() > 4 * self.entries.len().max(IDLE_CAPACITY) {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }
}

pub fn lacks_shard(response: &Response) -> bool {
    matches!(response, Response::Answer(Answer::Unavailable | Answer::Unknown))
}
