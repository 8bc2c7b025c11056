//! Plain commands in a row go as one request: reads as one snapshot, and writes as one transaction.
//!
//! Either way they take effect at one moment, in the order sent, so nobody sees a later one without
//! an earlier one. A batch that fails has had no effect, and its commands are tried again in smaller
//! batches, so that an error is only ever reported by a command that went alone. The exception is a
//! transaction whose outcome is unknown, which must never be tried again.
//!
//! A batch of writes spans shards where that saves rounds of consensus. It is then a [`Request::MergedWrite`],
//! so that a lost shard holds only the *tied* keys, which are those of commands that themselves write across
//! shards. A shard may drop its other keys, and the commands on those have then failed.
//! The session names only each command's keys. Its own slots may be outdated, and decide only what goes together.
//!
//! Such a batch is [kept narrow enough](super::span_width) not to meet others, and ties no keys, unless its
//! pipeline is *pressed*: so long that it might outlast its client's timeout, and be sent all over again.
//!
//! Trying commands alone is too slow for a connection that keeps sending some for a lost shard. So
//! when a batch is unavailable, the node is first asked which shards are lost. The commands that
//! name those are refused, and the others go again together. Reads that are overloaded may have
//! queued for a shard that has only just fallen silent, so the node is asked about those too.
//!
//! A command that fails for a reason of its own is likely to be sent again. So its first key is
//! remembered, and commands that begin with that key go alone until one of them succeeds.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use tallyport_model::{
    Blob, HashMap, Instant, SlotMap, coverage,
    request::{Answer, Outcome, Request, Snapshot, Ties},
    step::{Op, Outputs, OutputsRef, Reason, StepRef, Steps, StepsRef, Traits},
};

use super::{Entry, Pipeline, Source, span_width::SpanWidth};
use crate::{
    api::{Response, Sequence},
    client::{Awaited, Client},
    limits::{
        BUFFER_BYTES, LONG_BACKLOG_BYTES, MAX_COMPARISONS, PIPELINE_WIDTH, PROMPT_RUN,
        pipeline_batch::{MAX_FAILING_KEYS, MAX_QUEUED_APART, MAX_SPANNING_BYTES, MAX_WAIT_APART},
        span_width::MIN_ROUNDS_APART,
    },
    plan::lifetimes,
    reply::{ReplyFormat, outcome::reply_from_first},
};

pub struct Batching {
    /// Which shard owns which slots.
    slots: SlotMap,
    /// Whether the pipeline has been long since it was last idle, and whether it is pressed by now.
    is_long: bool,
    is_pressed: bool,
    /// When it first filled the queue. The commands behind that wait unseen, in the socket.
    filled_at: Option<Instant>,
    /// How many of the first plain commands are in flight, and whether as a transaction.
    in_flight: usize,
    is_write: bool,
    /// How many outputs they take.
    outputs: usize,
    /// How many reads may go together: as many as would fill the output, judging by the last.
    /// The first goes alone, since nothing is known of its size.
    read_width: usize,
    /// The same for writes, except that it at most doubles with each commit, and that a failure puts
    /// it back to one. So commands that often fail are not often tried twice.
    write_width: usize,
    span_width: SpanWidth,
    retry: Option<Retry>,
    /// The first key of the command that is in flight alone, if that had a request of its own.
    lone_key: Option<Blob>,
    /// The first keys of the commands that have lately failed for reasons of their own.
    failing_keys: VecDeque<Blob>,
    /// The commands that were taken out of a batch because they name a lost shard. Each is answered
    /// after the plain commands before it, since whatever waits for it relies on that order.
    refused: BinaryHeap<Reverse<Sequence>>,
}

/// What is next for the first plain commands, which were unavailable or overloaded as one batch.
#[derive(Clone, Copy)]
enum Retry {
    /// The node is to be asked, or has been asked, which shards are lost.
    FindOutages { count: usize, was_overloaded: bool },
    /// These name no lost shard. Later commands may, and so are left for the next batch.
    Survivors { count: usize },
}

impl Default for Batching {
    fn default() -> Batching {
        Batching {
            slots: SlotMap::default(),
            is_long: false,
            is_pressed: false,
            filled_at: None,
            in_flight: 0,
            is_write: false,
            outputs: 0,
            read_width: 1,
            write_width: 1,
            span_width: SpanWidth::default(),
            retry: None,
            lone_key: None,
            failing_keys: VecDeque::new(),
            refused: BinaryHeap::new(),
        }
    }
}

/// A `WATCH` would not notice a write that came before it in the same transaction.
#[inline]
pub fn must_go_alone(steps: StepsRef) -> bool {
    steps.has(Traits::WATCH)
        && steps.iter().any(|it| matches!(it.rare_op(), Some(Op::Watch { .. })))
}

impl Pipeline {
    pub fn set_slots(&mut self, slots: &SlotMap) {
        if !self.batching.slots.is_clone_of(slots) {
            self.batching.slots = slots.clone();
        }
    }

    /// Decides whether the pipeline is pressed. `backlog` is the bytes that cannot be queued yet.
    /// A short pipeline gets no extra time, and so is answered in 3 seconds without that. A shared
    /// connection that is falling behind would be refused for less than the cluster can take.
    #[inline]
    pub fn note_length(&mut self, backlog: usize, is_falling_behind: bool, now: Instant) {
        if self.plain.is_empty() && backlog == 0 {
            self.note_idle();
        } else if self.plain.len() > 1 || self.batching.is_long {
            self.note_pressure(backlog, is_falling_behind, now);
        }
    }

    /// No plain command is queued, and no input is waiting.
    #[inline]
    pub fn note_idle(&mut self) {
        let batching = &mut self.batching;
        (batching.is_long, batching.is_pressed, batching.filled_at) = (false, false, None);
    }

    #[inline(never)]
    fn note_pressure(&mut self, backlog: usize, is_falling_behind: bool, now: Instant) {
        let oldest = self.plain_entries().next().map(|entry| entry.source.read_at);
        let (queued, is_full, batching) = (self.plain.len(), self.is_full(), &mut self.batching);
        batching.is_long |= queued > PROMPT_RUN || queued > 1 && backlog > LONG_BACKLOG_BYTES;
        if batching.is_long && is_full {
            batching.filled_at.get_or_insert(now);
        }
        let waiting_since = oldest.into_iter().chain(batching.filled_at).min();
        batching.is_pressed |= queued > MAX_QUEUED_APART.get()
            || queued > 1 && is_falling_behind
            || batching.is_long && waiting_since.is_some_and(|since| since + MAX_WAIT_APART <= now);
    }

    /// The batch in flight spans shards, and has had to wait for another transaction.
    pub fn note_contention(&mut self) {
        coverage::reached("a batch that spans shards has met another transaction");
        self.batching.span_width.note_wait();
    }

    /// How many commands the batch in flight has.
    pub fn batch_len(&self) -> usize {
        self.batching.in_flight
    }

    /// The ties of the batch of writes in flight, if it seems to span shards and to have loose keys.
    /// Otherwise it goes as an ordinary write, which is whole under any division of the slots.
    #[inline(never)]
    pub fn ties(&self) -> Option<Ties> {
        let batch = || self.plain_entries().take(self.batch_len());
        let steps = || batch().flat_map(|entry| self.steps.of(entry));
        if !self.spans_shards(steps()) {
            return None;
        }
        let writes = batch().filter(|entry| entry.is_write).map(|entry| self.steps.of(entry));
        let ties = Ties::of(writes.filter(|it| it.len() > 1).map(|it| it.iter().map(StepRef::key)));
        let tied = ties.tied_keys(|key| self.batching.slots.owner_of_key(key));
        steps().any(|step| !tied.contains(step.key())).then_some(ties)
    }

    fn ties_keys(&self, entry: &Entry) -> bool {
        let steps = self.steps.of(entry);
        entry.is_write && steps.len() > 1 && self.spans_shards(steps.iter())
    }

    fn spans_shards<'a>(&self, steps: impl Iterator<Item = StepRef<'a>>) -> bool {
        let mut shards = steps.map(|step| self.batching.slots.owner(step.slot()));
        shards.next().is_some_and(|first| shards.any(|shard| shard != first))
    }

    /// The most of the first `count` commands that can go together without any write's having both
    /// tied keys and others. Those others would be tied too, to keep it whole, and a lost shard could hold them.
    #[inline(never)]
    fn without_torn_writes(&self, count: usize) -> usize {
        let batch = || self.plain_entries().take(count).zip(1..);
        // For each key, the length of the shortest batch that ties it.
        let mut tied_from = HashMap::default();
        for (entry, length) in batch().filter(|(entry, _)| self.ties_keys(entry)) {
            let keys = self.steps.of(entry).iter().map(StepRef::key);
            keys.for_each(|key| _ = tied_from.entry(key).or_insert(length));
        }
        if tied_from.is_empty() {
            return count;
        }
        // For each write, the lengths at which it would be torn.
        let tears = batch().filter(|(entry, _)| entry.is_write).map(|(entry, length)| {
            let from = |step: StepRef| tied_from.get(step.key()).copied().unwrap_or(usize::MAX);
            let lengths = || self.steps.of(entry).iter().map(from);
            lengths().min().unwrap_or(0).max(length)..lengths().max().unwrap_or(0)
        });
        let mut tears: Vec<_> = tears.filter(|lengths| !lengths.is_empty()).collect();
        tears.sort_unstable_by_key(|lengths| Reverse(lengths.start));
        // mutant: torn_write
        tears.iter().fold(count, |count, it| if it.contains(&count) { it.start - 1 } else { count })
    }

    /// The plain commands that have left their batch, and wait their turn to be refused.
    pub(super) fn refused(&self) -> impl Iterator<Item = Sequence> {
        self.batching.refused.iter().map(|&Reverse(sequence)| sequence)
    }

    /// The commands of the batch in flight.
    pub fn batch_sources(&self) -> impl Iterator<Item = Source> {
        self.plain_entries().take(self.batch_len()).map(|entry| entry.source)
    }

    /// The request for the next plain commands, if they may start.
    #[inline(always)]
    pub fn start_batch(&mut self, client: &mut Client) -> Option<Request> {
        let first = *self.plain.front().filter(|_| self.batching.in_flight == 0)?;
        if self.entry(first).blockers > 0
            || !self.may_start(first)
            || self.holds_messages(first, client)
        {
            return None;
        }
        if let Some(Retry::FindOutages { count, .. }) = self.batching.retry {
            self.batching.in_flight = count;
            self.note_start(first, client);
            return Some(Request::Outages);
        }
        let is_write = self.entry(first).is_write;
        let count = if self.plain.len() == 1 { 1 } else { self.next_batch_len(is_write, client) };
        (self.batching.in_flight, self.batching.is_write) = (count, is_write);
        if count > 1 {
            return Some(self.merge(count, client));
        }
        let entry = &self.entries[first.wrapping_sub(self.first) as usize];
        if entry.request().is_some() {
            self.batching.lone_key = self.steps.of(entry).first().map(|it| it.key().into());
        }
        Some(self.start_alone(first, client))
    }

    /// One request for the first so many plain commands.
    #[inline(never)]
    fn merge(&mut self, count: usize, client: &mut Client) -> Request {
        self.note_start(self.plain[0], client);
        if self.timed > 0 {
            (0..count).for_each(|place| self.update_time(self.plain[place]));
        }
        let commands = || self.plain_entries().take(count);
        let bytes = commands().map(|entry| self.steps.of(entry).as_bytes().len()).sum();
        let mut steps = Steps::with_capacity(bytes);
        for sequence in self.plain.iter().take(count) {
            let entry = &mut self.entries[sequence.wrapping_sub(self.first) as usize];
            entry.date_reply(client.time);
            let origin = entry.rare.as_ref().and_then(|rare| rare.origin);
            match origin.zip(client.time).map_or(0, |(origin, time)| time - origin) {
                0 => steps.append(self.steps.of(entry)),
                millis => lifetimes::append_postponed(&mut steps, self.steps.of(entry), millis),
            }
        }
        self.batching.outputs = steps.answered();
        self.entry(self.plain[0]).request_of(steps)
    }

    /// Answers the commands in the batch, or leaves them to be tried again.
    pub fn finish_batch(&mut self, client: &mut Client, mut response: Response) {
        let (count, is_write) =
            (std::mem::take(&mut self.batching.in_flight), self.batching.is_write);
        if count == 1 {
            let Some(last) = self.continue_scripts(client, self.plain[0], response) else { return };
            response = last;
        }
        if is_write {
            self.batching.span_width.note_end(count);
        }
        let has_succeeded = has_succeeded(&response);
        match self.batching.retry.take() {
            retry @ Some(Retry::FindOutages { .. }) => {
                self.fail_batch(client, count, retry, response)
            }
            retry if !has_succeeded => self.fail_batch(client, count, retry, response),
            _ => {
                if count == 1 {
                    self.update_failing_keys(&response);
                }
                let reply_bytes = self.answer_all(client, count, response);
                self.adjust_width(is_write, count, reply_bytes);
            }
        }
        self.tidy();
    }

    /// Whether these outputs end the batch in flight with nothing left to try again, to learn or to refuse.
    #[inline(always)]
    pub(super) fn is_plain_success(&self, outputs: OutputsRef) -> bool {
        let Batching { in_flight, is_write, retry, failing_keys, refused, .. } = &self.batching;
        !is_write
            && retry.is_none()
            && failing_keys.is_empty()
            && refused.is_empty()
            && (*in_flight == 1 || outputs.len() == self.batching.outputs)
            // mutant: lent_reads_may_go_singly
            && !outputs.has_failed(Reason::TooLarge)
    }

    /// As [`Pipeline::finish_batch`], for such outputs.
    #[inline(always)]
    pub(super) fn finish_reads(&mut self, client: &mut Client, snapshot: Snapshot) {
        let count = std::mem::take(&mut self.batching.in_flight);
        let reply_bytes = if count == 1 {
            self.batching.lone_key = None;
            let sequence = self.plain.pop_front().expect("a batch has a command");
            let reply = |client: &mut Client, awaited| client.resume_read(awaited, snapshot);
            self.answer_by(client, sequence, reply).unwrap_or(0)
        } else {
            let answer = Answer::Snapshot { at: snapshot.at, outputs: Outputs::new() };
            self.deal(client, count, &answer, Some(snapshot.outputs))
        };
        self.adjust_width(false, count, reply_bytes);
    }

    #[inline(never)]
    fn fail_batch(
        &mut self,
        client: &mut Client,
        count: usize,
        retry: Option<Retry>,
        mut response: Response,
    ) {
        let is_write = self.batching.is_write;
        let is_unavailable = matches!(response, Response::Answer(Answer::Unavailable));
        let is_overloaded = matches!(response, Response::Answer(Answer::Overloaded));
        let steps = || self.plain_entries().take(count).flat_map(|entry| self.steps.of(entry));
        let may_name_lost_shard = count > 1
            && (is_unavailable || is_overloaded && !is_write && self.spans_shards(steps()));
        match retry {
            // A batch that has waited too long to ask is overloaded like any other.
            Some(Retry::FindOutages { .. }) if is_overloaded => {}
            Some(Retry::FindOutages { was_overloaded, .. }) => {
                if self.refuse_for_lost_shards(client, count, &response) {
                    return;
                } else if !was_overloaded {
                    return self.split_batch(count, is_write);
                } else if self.isolate_suspected_shards(count, &response) {
                    return;
                }
                response = Response::Answer(Answer::Overloaded);
            }
            _ if may_name_lost_shard => {
                self.batching.retry =
                    Some(Retry::FindOutages { count, was_overloaded: is_overloaded });
                return;
            }
            _ => {}
        }
        let must_retry = count > 1 && may_succeed_apart(&response, is_write);
        let was_expected_to_fail = count == 1 && self.update_failing_keys(&response);
        if is_write && !was_expected_to_fail {
            self.batching.write_width = 1;
        }
        match response {
            _ if must_retry => self.split_batch(count, is_write),
            // Reads that arrived later than the first may have time left, so they are kept.
            Response::Answer(Answer::Overloaded) if count > 1 => {
                let first = self.source(self.plain[0]).read_at;
                let batch = self.plain_entries().take(count);
                let oldest = batch.take_while(|entry| entry.source.read_at == first).count();
                self.answer_batch(client, oldest, Answer::Overloaded);
            }
            response => _ = self.answer_all(client, count, response),
        }
    }

    /// Returns the size of the replies.
    #[inline(always)]
    fn answer_all(&mut self, client: &mut Client, count: usize, response: Response) -> usize {
        match response {
            Response::Answer(answer) if count > 1 => self.answer_batch(client, count, answer),
            response => self.answer_next(client, response),
        }
    }

    /// Learns from the answer to a command that went alone. Returns whether its key was failing before.
    #[inline(always)]
    fn update_failing_keys(&mut self, response: &Response) -> bool {
        let is_own_failure = match response {
            Response::Answer(Answer::Final(Outcome::Aborted(it))) => it.reason != Reason::Watch,
            Response::Answer(Answer::Final(Outcome::Stopped(_))) => true,
            // Its batch was split although no shard is lost, so its key is held by a stuck intent.
            Response::Answer(Answer::Unavailable) => self.entry(self.plain[0]).must_go_alone,
            _ => false,
        };
        let own_key = self.batching.lone_key.take();
        (is_own_failure || !self.batching.failing_keys.is_empty())
            && self.note_first_key(own_key, is_own_failure, has_succeeded(response))
    }

    #[inline(never)]
    fn note_first_key(
        &mut self,
        own: Option<Blob>,
        is_own_failure: bool,
        is_success: bool,
    ) -> bool {
        let place = self.entry(self.plain[0]).place;
        let queued = || self.steps.get(place).first().map(|step| step.key().into());
        let Some(key) = own.or_else(queued) else { return false };
        let failing_keys = &mut self.batching.failing_keys;
        let place = failing_keys.iter().position(|failing| *failing == key);
        let was_failing = place.and_then(|place| failing_keys.remove(place)).is_some();
        if is_own_failure || was_failing && !is_success {
            failing_keys.truncate(MAX_FAILING_KEYS - 1);
            failing_keys.push_front(key);
        }
        was_failing
    }

    /// Whether a command must be kept out of batches, or had better be.
    #[inline(always)]
    fn goes_alone(&self, entry: &Entry) -> bool {
        entry.must_go_alone || !self.batching.failing_keys.is_empty() && self.has_failing_key(entry)
    }

    #[inline(never)]
    fn has_failing_key(&self, entry: &Entry) -> bool {
        let first = self.steps.of(entry).first();
        first.is_some_and(|step| self.batching.failing_keys.iter().any(|it| **it == *step.key()))
    }

    /// Learns from the replies to commands that succeeded. An error is short however large the
    /// values are, so it must not be counted.
    pub fn adjust_width(&mut self, is_write: bool, commands: usize, reply_bytes: usize) {
        let fit = BUFFER_BYTES * commands / reply_bytes.max(1);
        let Batching { read_width, write_width, .. } = &mut self.batching;
        match is_write {
            true => *write_width = fit.min(PIPELINE_WIDTH.get()).min(2 * *write_width).max(1),
            false => *read_width = fit,
        }
    }

    #[inline(always)]
    fn plain_entries(&self) -> impl Iterator<Item = &Entry> {
        self.plain.iter().map(|it| &self.entries[it.wrapping_sub(self.first) as usize])
    }

    /// A transaction takes in the reads between its writes, but not those after the last, which
    /// are cheaper as a snapshot.
    #[inline(never)]
    fn next_batch_len(&self, is_write: bool, client: &Client) -> usize {
        let width = if is_write { self.batching.write_width } else { self.batching.read_width };
        let width = match self.batching.retry {
            Some(Retry::Survivors { count }) => width.min(count),
            _ => width,
        };
        // mutant: long_pipeline_spans_shards
        let is_pressed = is_write && self.batching.is_pressed;
        let max_bytes = if is_pressed { MAX_SPANNING_BYTES } else { BUFFER_BYTES };
        let width = if is_write && !is_pressed { self.unpressed_width(width) } else { width };
        let (mut count, mut steps, mut bytes, mut comparisons) = (1, 0, 0, 0);
        for (entry, length) in self.plain_entries().take(width).zip(1..) {
            steps += self.steps.of(entry).len();
            bytes += entry.source.bytes;
            comparisons += entry.comparisons();
            let fits = steps <= PIPELINE_WIDTH.get()
                && bytes <= max_bytes
                && comparisons <= MAX_COMPARISONS;
            if !fits
                // mutant: batch_waits_for_keys
                || entry.blockers > 0
                || self.goes_alone(entry)
                || entry.is_write && !is_write
                // It will be refused.
                || entry.rare.as_ref().is_some_and(|it| it.origin.is_some() && client.time.is_none())
            {
                break;
            }
            if entry.is_write == is_write {
                count = length;
            }
        }
        if is_pressed { self.without_torn_writes(count) } else { count }
    }

    /// How many of the first `most` commands may share a transaction, if the pipeline is not pressed.
    /// Each names one shard. They all name the same, unless they would take many rounds apart.
    fn unpressed_width(&self, most: usize) -> usize {
        let Batching { slots, span_width, .. } = &self.batching;
        let (mut last, mut rounds, mut at_home, mut spanning) = (None, 0, 0, 0);
        for (entry, length) in self.plain_entries().take(most).zip(1..) {
            let steps = self.steps.of(entry);
            let shard = steps.first().map(|step| slots.owner(step.slot())).or(last);
            rounds += usize::from(std::mem::replace(&mut last, shard) != shard);
            if entry.blockers > 0
                || self.goes_alone(entry)
                // mutant: batch_of_one_shard
                || steps.len() > 1 && self.spans_shards(steps.iter())
                || rounds > 1 && length > span_width.get()
            {
                break;
            } else if rounds <= 1 {
                at_home = length;
            } else if rounds >= MIN_ROUNDS_APART && entry.is_write {
                spanning = length;
            }
        }
        // mutant: long_pipeline_spans_shards/2
        at_home.max(spanning)
    }

    /// Refuses those of the first `count` commands that name a lost shard, and returns whether any do.
    #[cold]
    fn refuse_for_lost_shards(
        &mut self,
        client: &mut Client,
        count: usize,
        response: &Response,
    ) -> bool {
        let is_lost = |step: StepRef| matches!(response, Response::Answer(Answer::Outages(it)) if it.include(step.key()));
        let batch: Vec<Sequence> = self.plain.drain(..count).collect();
        let (refused, survivors): (Vec<_>, Vec<_>) =
            batch.into_iter().partition(|&it| self.steps_of(it).iter().any(is_lost));
        for &sequence in survivors.iter().rev() {
            self.plain.push_front(sequence);
        }
        if refused.is_empty() {
            return false;
        }
        coverage::reached("a batch leaves out the commands for a lost shard");
        self.batching.retry =
            (!survivors.is_empty()).then_some(Retry::Survivors { count: survivors.len() });
        self.batching.refused.extend(refused.into_iter().map(Reverse));
        self.answer_refused(client);
        true
    }

    /// Keeps those of the first `count` commands that name a suspected shard out of batches, and returns
    /// whether any do.
    #[cold]
    fn isolate_suspected_shards(&mut self, count: usize, response: &Response) -> bool {
        let Response::Answer(Answer::Outages(outages)) = response else { return false };
        let mut has_any = false;
        for place in 0..count {
            let sequence = self.plain[place];
            if self.steps_of(sequence).iter().any(|step| outages.may_include(step.key())) {
                coverage::reached("a read for a silent shard leaves its overloaded batch");
                (self.entry(sequence).must_go_alone, has_any) = (true, true);
            }
        }
        has_any
    }

    #[inline(always)]
    fn steps_of(&self, sequence: Sequence) -> StepsRef<'_> {
        self.steps.of(&self.entries[sequence.wrapping_sub(self.first) as usize])
    }

    /// Answers the refused commands that no unanswered plain command precedes.
    #[cold]
    fn answer_refused(&mut self, client: &mut Client) {
        while let Some(&Reverse(sequence)) = self.batching.refused.peek()
            && self.plain.front().is_none_or(|&next| sequence < next)
        {
            self.batching.refused.pop();
            self.answer(client, sequence, Response::Answer(Answer::Unavailable));
        }
    }

    /// Sees to it that the commands of a failed batch are tried again in smaller ones.
    #[cold]
    fn split_batch(&mut self, count: usize, is_write: bool) {
        if is_write {
            self.batching.write_width = 1;
            return coverage::reached("a batch of writes is split");
        }
        coverage::reached("merged reads are retried singly");
        for place in 0..count {
            self.entry(self.plain[place]).must_go_alone = true;
        }
    }

    /// Gives each command its own part of the answer, and returns the size of their replies.
    #[inline(never)]
    fn answer_batch(&mut self, client: &mut Client, count: usize, mut answer: Answer) -> usize {
        let outputs = outputs_of(&mut answer).map(std::mem::take).unwrap_or_default();
        let outputs = outputs.view();
        // Outputs come from another node, so they are counted before they are dealt.
        if outputs_of(&mut answer).is_some() && outputs.len() != self.batching.outputs {
            answer = Answer::Unknown;
        }
        let outputs = outputs_of(&mut answer).map(|_| outputs);
        self.deal(client, count, &answer, outputs)
    }

    /// The same for an answer whose outputs, if it has any, have been taken out.
    #[inline(never)]
    fn deal(
        &mut self,
        client: &mut Client,
        count: usize,
        answer: &Answer,
        outputs: Option<OutputsRef>,
    ) -> usize {
        let (has_outputs, mut outputs) = (outputs.is_some(), outputs.unwrap_or_default());
        let mut reply_bytes = 0;
        for _ in 0..count {
            let sequence = self.plain[0];
            let wanted = self.steps_of(sequence).answered();
            if !(has_outputs && matches!(self.entry(sequence).awaited, Some(Awaited::Single(_)))) {
                reply_bytes += self.answer_apart(client, answer, outputs.take_first(wanted));
                continue;
            }
            self.plain.pop_front();
            let written = self.answer_by(client, sequence, |client, awaited| {
                let Awaited::Single(format) = awaited else { unreachable!("it was matched") };
                let result = reply_from_first(&format, wanted, &mut outputs, &mut client.replies);
                format.discard();
                result
            });
            reply_bytes += written.unwrap_or(0);
            if !self.batching.refused.is_empty() {
                self.answer_refused(client);
            }
        }
        reply_bytes
    }

    /// Gives the next command a copy of its batch's answer, with its own outputs.
    #[inline(never)]
    fn answer_apart(&mut self, client: &mut Client, answer: &Answer, outputs: OutputsRef) -> usize {
        let mut own = match answer {
            // A read has no effect, whatever becomes of the writes around it.
            Answer::Unknown if !self.entry(self.plain[0]).is_write => Answer::Unavailable,
            _ => answer.clone(),
        };
        outputs_of(&mut own).into_iter().for_each(|own| own.append(outputs));
        self.answer_next(client, Response::Answer(own))
    }

    #[inline(always)]
    fn answer_next(&mut self, client: &mut Client, response: Response) -> usize {
        let sequence: Sequence = self.plain.pop_front().expect("a batch has a command");
        let reply_bytes = self.answer(client, sequence, response).unwrap_or(0);
        if !self.batching.refused.is_empty() {
            self.answer_refused(client);
        }
        reply_bytes
    }
}

impl Entry {
    #[inline(always)]
    fn comparisons(&self) -> usize {
        let reply_formats = match &self.awaited {
            Some(Awaited::Single(reply_format)) => std::slice::from_ref(reply_format),
            Some(Awaited::Exec(reply_formats)) => reply_formats,
            _ => &[],
        };
        reply_formats
            .iter()
            .filter(|reply_format| matches!(reply_format, ReplyFormat::Lcs(_)))
            .count()
    }
}

fn outputs_of(answer: &mut Answer) -> Option<&mut Outputs> {
    match answer {
        Answer::Snapshot { outputs, .. } | Answer::Final(Outcome::Committed { outputs, .. }) => {
            Some(outputs)
        }
        _ => None,
    }
}

pub fn has_succeeded(response: &Response) -> bool {
    match response {
        Response::Answer(Answer::Snapshot { outputs, .. }) => !outputs.has_failed(Reason::TooLarge),
        other => matches!(other, Response::Answer(Answer::Final(Outcome::Committed { .. }))),
    }
}

/// Whether a batch that failed is certain to have had no effect, and some of its commands may have
/// failed only because of the others. Overloaded reads are not tried again, since that would add
/// requests. Overloaded writes are, since they may all have waited for one command's key.
fn may_succeed_apart(response: &Response, is_write: bool) -> bool {
    match response {
        Response::Answer(Answer::Overloaded) => is_write,
        Response::Answer(answer) => matches!(
            answer,
            Answer::Snapshot { .. }
                | Answer::Final(Outcome::Aborted(_) | Outcome::Stopped(_))
                // mutant: batch_unknown_once
                | Answer::DiskFull
                | Answer::Outdated
        ),
        _ => true,
    }
}
