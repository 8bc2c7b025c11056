//! The calls that a session makes to its node: which call goes next, and where its response belongs.

use std::mem::take;

use tallyport_model::{
    Instant, coverage,
    history::HistoryRequest,
    request::{Answer, Request, Snapshot},
};

use super::{
    Session,
    arrivals::Depth,
    pipeline::{has_succeeded, lacks_shard},
};
use crate::{
    api::{Call, CallId, Caller, Moment, Response},
    client::{Awaited, read_modify_write::ReadModifyWrite},
    commands::async_requests,
    error::{Error, Limit, NO_AGREED_TIME, STALE, is_not_final},
    limits::{
        BUFFER_BYTES, BULK_LOAD_DEPTH, LONG_BACKLOG_BYTES, MAX_CALL_WAIT, MAX_EDIT_WAIT,
        PROMPT_RUN, session_calls::BULK_BACKLOG_BYTES,
    },
    reply::outcome::OVERLOADED,
};

impl Session {
    /// Runs commands until one needs the node. After each `receive`, `respond` and `written`, call it
    /// until it returns nothing. It need not be called otherwise.
    #[inline]
    pub fn poll(&mut self, now: Instant) -> Option<(CallId, Call)> {
        self.note_progress(now);
        if self.is_drained() {
            self.come_to_rest();
            return None;
        }
        match self.start_async(now) {
            Some((id, request)) => Some((id, Call::Request(request))),
            None => self.poll_in_order(now),
        }
    }

    /// Whether it can have no call to make until more input comes.
    #[inline]
    fn is_drained(&self) -> bool {
        self.parser.backlog() == 0
            && self.pipeline.is_empty()
            && self.client.awaited.is_none()
            && self.client.async_requests.uncollected.is_none()
            && self.refusals.is_empty()
    }

    /// Takes the time at which the last responses came, if they have left nothing to poll for.
    #[inline]
    pub fn settle(&mut self, now: Instant) {
        if self.has_served && !self.needs_poll {
            self.note_progress(now);
            self.come_to_rest();
        }
    }

    fn come_to_rest(&mut self) {
        (self.needs_poll, self.is_time_fresh) = (false, false);
        self.parser.rest();
        self.pipeline.note_idle();
        self.limit_unauthenticated_input();
    }

    #[inline(never)]
    fn poll_in_order(&mut self, now: Instant) -> Option<(CallId, Call)> {
        while let Some((id, mut call)) = self.next_call(now) {
            if let Some(refusal) = self.refusal_of(id, &mut call, now) {
                self.respond_in_order(CallId(id), refusal);
                continue;
            }
            if must_be_fresh(&call) {
                self.written.note(&call);
            }
            if let Call::Request(request) = &mut call {
                // With no input left, a request that has all the commands is all that there is to do.
                self.needs_poll = self.pipeline.needs_poll()
                    || self.parser.backlog() > 0
                    || self.client.call.is_some();
                self.qualify(id, request, now);
            }
            return Some((CallId(id), call));
        }
        self.needs_poll = false;
        self.limit_unauthenticated_input();
        None
    }

    /// Authorizes a call, and returns its response if it may not be made.
    #[inline(always)]
    fn refusal_of(&mut self, id: Caller, call: &mut Call, now: Instant) -> Option<Response> {
        if take(&mut self.client.lacks_time) {
            return Some(Response::Refused(NO_AGREED_TIME.into()));
        }
        // An `ASYNC` command was authorized as it was compiled, and the pipeline acts for no user.
        let is_authorized = matches!(id, Caller::Async(_) | Caller::Clock)
            || matches!(call, Call::Request(it) if self.client.needs_no_authorizing(it));
        if !is_authorized {
            match self.client.authorize(std::mem::replace(call, Call::Moment)) {
                Ok(allowed) => *call = allowed,
                Err(error) => return Some(Response::Refused(error.into_text().into_owned())),
            }
        }
        match call {
            _ if self.arrivals.is_stale(self.client.read_at) && must_be_fresh(call) => {
                coverage::reached("connections: a stale write is refused");
                self.has_refused_stale_input = true;
                Some(Response::Refused(STALE.into()))
            }
            Call::Request(_) if self.has_waited_too_long(id, now) => {
                Some(Response::Answer(Answer::Overloaded))
            }
            _ => self.is_too_late_for(call, now).then(|| Response::Refused(OVERLOADED.into())),
        }
    }

    #[inline(never)]
    fn note_progress(&mut self, now: Instant) {
        self.client.now = now;
        self.update_loading();
        self.arrivals.charge_held_up_input(now);
        self.overload.advance(self.pipeline.served, self.parser.backlog() >= BUFFER_BYTES, now);
        let served = self.pipeline.served
            - std::mem::replace(&mut self.served_at_poll, self.pipeline.served);
        // Input that has only just come may be about to be queued.
        let waiting_bytes =
            if self.has_served && !self.needs_input() { self.parser.backlog() } else { 0 };
        self.arrivals.note_depth(match self.pipeline.len() {
            queued if queued > BULK_LOAD_DEPTH || self.pipeline.is_full() => Depth::Bulk,
            _ if waiting_bytes > BULK_BACKLOG_BYTES => Depth::Backlogged,
            queued if queued > PROMPT_RUN || waiting_bytes > LONG_BACKLOG_BYTES => Depth::Long,
            _ => Depth::Short,
        });
        if std::mem::take(&mut self.has_served) {
            // A busy node answers hundreds of a bulk load's commands between two polls.
            let count = if self.is_bulk_load() { served.max(1) as usize } else { 1 };
            let is_far_ahead = self.is_loading || self.parser.backlog() > 2 * BUFFER_BYTES;
            let is_all_seen = self.needs_input() && self.client.awaited.is_none();
            self.arrivals.note_served(count, is_far_ahead, is_all_seen, now);
        }
        let is_long_stall = self.arrivals.note_poll(self.is_client_stalled, now);
        if self.is_client_stalled {
            // An overload's own refusals fill the socket for instants.
            // mutant: brief_stall_is_no_excuse
            if is_long_stall || !self.overload.is_falling_behind() {
                self.overload.excuse();
            }
            self.is_time_fresh = false;
            self.is_client_stalled = self.is_output_full();
            if !self.is_client_stalled {
                self.arrivals.note_poll(false, now);
            }
        }
    }

    /// Plain writes to different shards commit one after another, so a long run of them takes long
    /// however idle the cluster is. It is slowed down and not refused, to its very end, for as long as
    /// its commands succeed. A loader may write each command by itself, as independent callers do.
    fn update_loading(&mut self) {
        let (queued, is_shared) = (self.pipeline.plain_len(), self.overload.is_shared());
        let is_long = queued > BULK_LOAD_DEPTH || queued > PROMPT_RUN && self.pipeline.is_full();
        self.is_loading = (is_long || self.is_loading && queued > 0)
            && (!is_shared || self.pipeline.has_only_plain_writes());
        if self.is_loading {
            self.overload.excuse();
        }
    }

    #[inline(always)]
    fn next_call(&mut self, now: Instant) -> Option<(Caller, Call)> {
        // It is spent however this ends, since the next poll may be much later.
        let is_time_fresh = std::mem::take(&mut self.is_time_fresh);
        if !self.refusals.is_empty() {
            self.write_refusals();
        }
        while self.client.awaited.is_none() {
            if self.parser.backlog() > 0 && self.may_take_run() {
                self.take_ordered_run();
            }
            if self.parser.backlog() == 0 {
                self.parser.rest();
                self.client.tail.note_time(now);
                break;
            }
            if !self.may_run() || self.holds_first_write(now) || self.run_next().is_none() {
                break;
            }
            self.client.replies.drop_muted();
        }
        self.pipeline.note_length(self.parser.backlog(), self.overload.is_falling_behind(), now);
        if let Some((place, request)) = self.client.async_requests.uncollected.take() {
            return Some((Caller::Async(place), Call::Request(request)));
        }
        // A command that needs only the time is told it early, so that its keys can be known.
        let asks_time = matches!(self.client.call, Some(Call::Moment)) && !self.is_current_alone;
        if self.pipeline.is_empty() || asks_time {
            let mut call = self.client.call.take()?;
            if let (Some(origin), Call::Request(request)) = (self.client.origin.take(), &mut call) {
                self.client.postpone(request, Some(origin));
            }
            (self.client.command, self.client.read_at) = (self.current.name, self.current.read_at);
            return Some((Caller::Current, call));
        }
        if self.is_output_full() {
            return None;
        }
        if !is_time_fresh && self.pipeline.needs_time(now) {
            return Some((Caller::Clock, Call::Moment));
        }
        if let Some((sequence, request)) = self.pipeline.start_single(&mut self.client) {
            return Some((Caller::Queued(sequence), Call::Request(request)));
        }
        Some((Caller::Batch, Call::Request(self.pipeline.start_batch(&mut self.client)?)))
    }

    fn is_too_late_for(&self, call: &Call, now: Instant) -> bool {
        match call {
            Call::Locate(_) | Call::Admin { .. } => self.waited(now) >= MAX_CALL_WAIT,
            Call::EditUsers(..) => self.waited(now) >= MAX_EDIT_WAIT,
            _ => false,
        }
    }

    fn has_waited_too_long(&self, caller: Caller, now: Instant) -> bool {
        matches!(caller, Caller::Batch | Caller::Queued(_))
            && self.client.read_at < now
            && self.waited(now) >= self.overload.longest_wait()
    }

    fn is_bulk_load(&self) -> bool {
        self.pipeline.len() > BULK_LOAD_DEPTH && !self.overload.is_shared()
    }

    /// Tells the node how long a request's command has waited already, and whether it is a read that
    /// had better fail than be large: merged commands can go singly, and an intersection can look
    /// members up. A batch of writes says which of its keys must share a fate.
    #[inline(always)]
    fn qualify(&self, caller: Caller, request: &mut Request, now: Instant) {
        let has_fallback = match caller {
            Caller::Batch => self.pipeline.batch_len() > 1,
            Caller::Current => matches!(self.client.awaited, Some(Awaited::WholeSets(..))),
            Caller::Queued(_) | Caller::Async(_) | Caller::Clock => false,
        };
        let begun = self.arrivals.begun(self.client.read_at);
        match request {
            Request::Read(steps) if has_fallback => *request = Request::MergedRead(take(steps)),
            Request::Write { steps, .. }
                if has_fallback
                    && caller == Caller::Batch
                    && let Some(ties) = self.pipeline.ties() =>
            {
                *request = Request::MergedWrite { steps: take(steps), ties }
            }
            _ => {}
        }
        let is_pipelined = matches!(caller, Caller::Queued(_) | Caller::Batch)
            && !self.client.is_unordered
            && self.is_pipelining();
        let is_bulk = is_pipelined && matches!(caller, Caller::Queued(_)) && self.is_bulk_load();
        if begun < now || is_bulk || self.client.is_low_priority() || is_background(request) {
            self.continue_since(begun, is_pipelined, request);
        }
    }

    /// Makes a request a [`Request::Continuation`].
    #[inline(never)]
    pub(super) fn continue_since(&self, begun: Instant, is_pipelined: bool, request: &mut Request) {
        let is_low_priority = self.client.is_low_priority() || is_background(request);
        let inner = Box::new(std::mem::replace(request, Request::Outages));
        *request = Request::Continuation { begun, is_pipelined, is_low_priority, request: inner };
    }

    /// Says that its batch of writes across shards, which is about to be answered, has had to wait for a lock.
    pub fn note_contention(&mut self) {
        self.pipeline.note_contention();
    }

    /// Answers a call that [`Session::poll`] has returned.
    #[inline(always)]
    pub fn respond(&mut self, id: CallId, mut response: Response) {
        match (id.0, &response) {
            (
                Caller::Async(place),
                Response::Answer(Answer::Snapshot { .. } | Answer::Final(_)),
            ) => self.serve_async(place, &mut response),
            _ => self.respond_in_order(id, response),
        }
    }

    #[inline(never)]
    fn serve_async(&mut self, place: usize, response: &mut Response) {
        let unsent = self.output().len();
        self.finish_async(place, response);
        self.note_response(true, unsent);
    }

    #[inline(always)]
    fn finish_async(&mut self, place: usize, response: &mut Response) {
        self.held.served += 1;
        async_requests::finish(&mut self.client, place, |it, awaited| {
            it.resume_in_place(awaited, response)
        });
    }

    /// As [`Session::respond`], for a read whose outputs are borrowed. Most go straight to the output.
    #[inline(never)]
    pub fn respond_to_read(&mut self, id: CallId, snapshot: Snapshot) {
        let (unsent, client) = (self.client.replies.unsent().len(), &mut self.client);
        if let Caller::Async(place) = id.0 {
            self.held.served += 1;
            async_requests::finish(client, place, |it, awaited| it.resume_read(awaited, snapshot));
        } else if !self.pipeline.finish_read(client, id.0, snapshot) {
            return self.respond_in_order(id, Response::Answer(snapshot.to_answer()));
        }
        self.note_response(true, unsent);
    }

    /// So many bytes of the output were unsent before it came.
    #[inline(always)]
    fn note_response(&mut self, is_success: bool, unsent: usize) {
        self.has_served = is_success && (self.has_served || self.output().len() > unsent);
        self.client.replies.drop_muted();
        // mutant: response_needs_no_poll
        self.needs_poll |= !(self.has_served && self.is_drained());
    }

    /// Takes a response that others may be waiting behind, or a failure, which may cost others their time.
    #[inline(never)]
    fn respond_in_order(&mut self, id: CallId, mut response: Response) {
        use Answer::{Overloaded, Unavailable, Unknown};
        let has_failed = match &response {
            Response::Answer(answer) => matches!(answer, Overloaded | Unavailable | Unknown),
            Response::Refused(line) => is_not_final(line),
            Response::Location(location) => location.as_ref().is_none_or(|it| it.leader.is_none()),
            _ => false,
        };
        // An operator's command is answered even if it has waited in vain for other nodes.
        let is_success = !has_failed && !matches!(response, Response::Admin(_));
        let is_input_held = has_failed && !self.wants_input();
        let is_queued = matches!(id.0, Caller::Batch | Caller::Queued(_));
        let unqueued_failures = usize::from(!is_queued && lacks_shard(&response));
        let (unsent, client) = (self.client.replies.unsent().len(), &mut self.client);
        if let Response::Moment(moment) = response {
            (self.pipeline.moment, self.is_time_fresh) = (Some(moment), true);
        }
        match id.0 {
            Caller::Clock => {}
            Caller::Current => self.finish_current(response),
            Caller::Batch => self.pipeline.finish_batch(client, response),
            Caller::Queued(sequence) => self.pipeline.finish_single(client, sequence, response),
            Caller::Async(place) => self.finish_async(place, &mut response),
        }
        if let count @ 1.. = unqueued_failures + std::mem::take(&mut self.pipeline.unavailable) {
            self.overload.note_unavailable(count);
        }
        if has_failed {
            self.arrivals.note_failure(is_input_held);
        }
        self.note_response(is_success, unsent);
    }

    #[inline(never)]
    fn finish_current(&mut self, response: Response) {
        let awaited = self.client.awaited.take().expect("a response follows a call");
        let awaited = match (awaited, &response) {
            (Awaited::ReadModifyWrite(read_modify_write), &Response::Moment(moment))
                if !self.is_current_alone =>
            {
                let Some(read_modify_write) =
                    self.enqueue_read_modify_write(read_modify_write, moment)
                else {
                    return;
                };
                Awaited::ReadModifyWrite(read_modify_write)
            }
            (awaited, _) => awaited,
        };
        let shows_read_size = matches!(awaited, Awaited::Single(_) | Awaited::WholeSets(..))
            && matches!(response, Response::Answer(Answer::Snapshot { .. }))
            && has_succeeded(&response);
        let unsent = self.output().len();
        if let Err(error) = self.resume_current(awaited, response) {
            self.client.replies.error(error);
        } else if shows_read_size {
            self.pipeline.adjust_width(false, 1, self.output().len() - unsent);
        }
        self.enqueue_current(unsent);
    }

    /// Queues a command that needed only the time. Any other runs alone, and is given back if it
    /// may do so now. If it may not, it asks the time again when the pipeline is empty.
    fn enqueue_read_modify_write(
        &mut self,
        mut read_modify_write: Box<ReadModifyWrite>,
        moment: Moment,
    ) -> Option<Box<ReadModifyWrite>> {
        let client = &mut self.client;
        if let Some((request, ending)) = read_modify_write.compile_at(moment) {
            // A command such as `RESTORE` may compile to far more than was sent.
            if client.block_allowance.is_some_and(|most| read_modify_write.memory() > most) {
                client.awaited = Some(ending.into());
                let refusal = Error::from(Limit::Memory).into_text().into_owned();
                self.finish_current(Response::Refused(refusal));
                return None;
            }
            let call = Call::Request(request);
            self.arrivals.has_write_without_id |= must_be_fresh(&call);
            (client.call, client.awaited) = (Some(call), Some(ending.into()));
            self.pipeline.enqueue(client, self.current);
            self.pipeline.attach_read_modify_write(read_modify_write);
            return None;
        }
        self.is_current_alone = true;
        if self.pipeline.is_empty() {
            return Some(read_modify_write);
        }
        (client.call, client.awaited) =
            (Some(Call::Moment), Some(Awaited::ReadModifyWrite(read_modify_write)));
        None
    }
}

/// Whether a request is for a page of the feed or of a backup, which is of low priority whoever asks.
#[inline]
fn is_background(mut request: &Request) -> bool {
    if let Request::ForCluster(_, inner) = request {
        request = inner;
    }
    match request {
        Request::History(request) => matches!(**request, HistoryRequest::Changes(..)),
        Request::Control { control, .. } => control.backup_page_mib().is_some(),
        _ => false,
    }
}

/// Whether a call may change something that outlasts its connection, and has no ID by which a client
/// that has given up on it could fence it.
#[inline]
pub(super) fn must_be_fresh(call: &Call) -> bool {
    match call {
        Call::Request(Request::Read(_)) => false,
        Call::Request(Request::Write { idempotency_key, .. }) => idempotency_key.is_none(),
        _ => is_lasting(call),
    }
}

#[inline(never)]
fn is_lasting(call: &Call) -> bool {
    match call {
        Call::Request(Request::History(it)) => matches!(**it, HistoryRequest::Configure(_)),
        Call::Request(Request::PubSub(ops)) => ops.iter().any(|op| op.publishes()),
        Call::Request(Request::Publishing(_, request)) => {
            !matches!(**request, Request::Write { idempotency_key: Some(_), .. })
        }
        Call::Request(request) => {
            matches!(request, Request::Control { .. } | Request::ForCluster(..))
        }
        Call::Admin { verb, .. } => !matches!(&verb[..], "status" | "overview"),
        _ => matches!(call, Call::EditUsers(..)),
    }
}
