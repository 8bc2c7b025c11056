//! One connection: bytes in, bytes out, and replies in the order of their commands.
//!
//! Commands are compiled ahead into the [`Pipeline`], which decides which of them may be in flight
//! at once. A command that the pipeline cannot take runs with nothing else in flight. A client that
//! wants its replies in any order says so with [`ASYNC`](crate::commands::async_requests).
//!
//! This file holds the session's state. `dispatch` runs the next command, `calls` exchanges calls
//! and responses with the node, `runs` takes many commands at once, and `flow_control` bounds the connection's memory.

mod arrivals;
pub mod blocked;
mod calls;
mod dispatch;
mod first_write;
mod flow_control;
mod listing;
mod overload;
mod pipeline;
mod pubsub;
mod refusals;
mod repeats;
mod resume;
mod runs;
mod shedding;
#[cfg(test)]
mod tests;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tallyport_model::{Instant, SlotMap, consistency::Consistency, request::Request, verify};

use crate::{
    acl::{Access, Policy},
    api::{Call, CallId, Caller},
    client::Client,
    commands::slowlog::RequestNote,
    limits::BUFFER_BYTES,
    resp::Parser,
    session::{
        arrivals::Arrivals,
        overload::Overload,
        pipeline::{Pipeline, Source},
        refusals::Refusals,
        shedding::HeldRefusals,
    },
};

/// The server's side of one client connection. Bytes and the time go in; calls and bytes come out.
/// Any number of calls may be in flight, and they may be answered in any order.
///
/// ```
/// # use tallyport_model::{Instant, Timestamp, request::Answer, step::Output};
/// # use tallyport_redis::{Call, Response, Session};
/// let mut session = Session::new(1);
/// session.receive(b"GET wallet\r\n", Instant(0));
/// let Some((id, Call::Request(_))) = session.poll(Instant(0)) else { panic!() };
///
/// let outputs = [Output::String("70".into())].into();
/// session.respond(id, Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs }));
/// assert_eq!(session.poll(Instant(0)), None);
/// assert_eq!(session.output(), b"$2\r\n70\r\n");
/// ```
pub struct Session {
    parser: Parser,
    /// The bytes of input that held no command. They get no reply, so nothing else limits them.
    skipped_before_login: usize,
    client: Client,
    pipeline: Pipeline,
    /// The command that was compiled last.
    current: Source,
    /// Whether it is known that this command cannot be queued, and runs when the pipeline is empty.
    is_current_alone: bool,
    /// Whether the node has told the time since a queued command last had a chance to start.
    is_time_fresh: bool,
    /// Set if that command is a blocking pop.
    blocked: Option<Box<blocked::Blocked>>,
    has_pop_lacked_shard: bool,
    arrivals: Arrivals,
    overload: Overload,
    refusals: Refusals,
    held: HeldRefusals,
    /// Set while the first write waits for the input behind it.
    lookahead: Option<Box<first_write::Lookahead>>,
    /// Whether something has happened since a poll last found nothing to do.
    needs_poll: bool,
    /// Whether the oldest command has been served since the last poll.
    has_served: bool,
    /// How many commands the pipeline had served at the last poll.
    served_at_poll: u64,
    /// Whether it is working through a long run of plain commands.
    is_loading: bool,
    /// Whether a write has left the output full since the last poll.
    is_client_stalled: bool,
    /// The bytes of the commands that were run since the output was last written.
    run_bytes: usize,
    command_count: u64,
    has_refused_stale_input: bool,
    written: repeats::Written,
    is_dismissed: bool,
    /// No more commands run while this much output is unsent.
    output_limit: usize,
    /// No more is read while this much input is waiting.
    input_limit: usize,
}

impl Session {
    /// `id` is what `CLIENT ID` answers.
    pub fn new(id: u64) -> Session {
        let client = Client { id, ..Client::default() };
        Session {
            parser: Parser::default(),
            skipped_before_login: 0,
            client,
            pipeline: Pipeline::default(),
            current: Source::default(),
            is_current_alone: false,
            is_time_fresh: false,
            blocked: None,
            has_pop_lacked_shard: false,
            arrivals: Arrivals::default(),
            overload: Overload::default(),
            refusals: Refusals::default(),
            held: HeldRefusals::default(),
            lookahead: None,
            has_served: false,
            served_at_poll: 0,
            needs_poll: false,
            is_loading: false,
            is_client_stalled: false,
            run_bytes: 0,
            command_count: 0,
            has_refused_stale_input: false,
            written: repeats::Written::Nothing,
            is_dismissed: false,
            output_limit: BUFFER_BYTES,
            input_limit: BUFFER_BYTES,
        }
    }

    /// Subjects a new session to a policy. Without one, anyone may do anything.
    pub fn under(mut self, policy: Arc<Policy>) -> Session {
        self.client.access = Access::new(policy);
        self
    }

    /// Says whether a new session is on the cluster-mode port, where it looks like a Redis Cluster.
    pub fn in_cluster_mode(mut self, is_cluster_mode: bool) -> Session {
        self.client.is_cluster_mode = is_cluster_mode;
        self
    }

    /// Says which shard owns which slots, since only writes to one shard may share a transaction.
    /// Until it is told, a session supposes that there is one.
    pub fn set_slots(&mut self, slots: &SlotMap) {
        self.pipeline.set_slots(slots);
        if !self.client.slots.is_clone_of(slots) {
            self.client.slots = slots.clone();
        }
    }

    /// Says how late the wall time can be, in milliseconds since 1970, if enough clocks agree. Whoever says
    /// so once must do so before each poll. A command whose lifetime counts from now then needs no [`Call::Moment`].
    #[inline]
    pub fn set_time(&mut self, latest: Option<i64>) {
        self.client.time = latest;
    }

    /// Says whether the cluster has no other member, so that any client may list and count all keys.
    pub fn set_node_alone(&mut self, is_alone: bool) {
        self.client.is_node_alone = is_alone;
    }

    /// Applies from the next call. The session ends if its user could no longer log in as it did.
    /// Returns whether the user has kept every right, so that its calls in flight may go on.
    pub fn change_policy(&mut self, policy: Arc<Policy>) -> bool {
        let has_kept_rights = self.client.access.renew(policy);
        let may_listen = self.client.access.permit_subscriptions(self.client.subscriptions.iter());
        self.client.closing |= has_kept_rights.is_err();
        self.client.closing |= may_listen.is_err();
        self.is_dismissed |= has_kept_rights.is_err() || may_listen.is_err();
        has_kept_rights.unwrap_or(false)
    }

    /// Takes the bytes that were read from the client just now. Nothing runs until [`Session::poll`].
    pub fn receive(&mut self, bytes: &[u8], now: Instant) {
        if self.client.closing || bytes.is_empty() {
            return;
        }
        if self.parser.is_starved() {
            self.arrivals.forget_reads();
        }
        if !self.is_waiting() && self.needs_input() {
            self.overload.note_caught_up(now);
            self.arrivals.note_caught_up(now);
        }
        self.arrivals.note_read(bytes, now);
        self.overload.note_read(bytes, !self.pipeline.is_empty(), now);
        self.parser.receive(bytes);
        self.lookahead.iter_mut().for_each(|ahead| ahead.receive(bytes, now));
        self.needs_poll = true;
    }

    /// Says that the input so far may have waited for a long time, because the node has stood still.
    /// Those of its commands that would change anything, have no ID and have yet to start are refused.
    pub fn mark_input_stale(&mut self, now: Instant) {
        self.arrivals.mark_stale(now);
    }

    /// Whether that has ever refused one of its commands.
    pub fn has_refused_stale_input(&self) -> bool {
        self.has_refused_stale_input
    }

    /// How many bytes it has been given.
    pub fn received(&self) -> u64 {
        self.arrivals.received()
    }

    /// Whether it has taken up all of its input, which ends with a whole command.
    pub fn is_between_commands(&self) -> bool {
        self.parser.backlog() == 0
    }

    /// Whether it is waiting for the rest of a command.
    pub fn is_within_command(&self) -> bool {
        self.needs_input() && !self.is_between_commands()
    }

    /// Whether its client could go on from here on a new connection. It could not within a block, after
    /// a `WATCH` or in a snapshot, since the commands that follow would run without those.
    pub fn can_be_left(&self) -> bool {
        self.is_between_commands() && self.can_end_here()
    }

    /// The same, if the beginning of a command that has yet to arrive were dropped.
    pub fn can_end_here(&self) -> bool {
        self.needs_input() && self.client.awaited.is_none() && !self.needs_input_to_end()
    }

    /// Whether only further commands can bring it to such a place.
    pub fn needs_input_to_end(&self) -> bool {
        let Client { block, pin, .. } = &self.client;
        self.needs_input() && (block.is_in_use() || pin.is_some())
    }

    /// Whether it has nothing that lasts from one command to the next and that its worker may know of,
    /// and no command that waits by its client's wish.
    pub fn may_change_workers(&self) -> bool {
        let Client { block, pin, closing, .. } = &self.client;
        self.is_logged_in()
            && !(*closing || block.is_in_use() || pin.is_some() || self.blocked.is_some())
            // mutant: move_subscriber
            && self.subscriptions().next().is_none()
    }

    /// Whether every whole command that it has been given is answered, and the replies have been sent.
    pub fn is_at_rest(&self) -> bool {
        !self.is_waiting() && !self.needs_poll && self.needs_input() && self.output().is_empty()
    }

    /// Whether its input looks like the commands of many callers, and not like one pipeline.
    pub fn is_shared(&self) -> bool {
        self.overload.is_shared()
    }

    /// The client's address, if that is known.
    pub fn address(&self) -> Option<SocketAddr> {
        self.client.address
    }

    /// Whether it is on the cluster-mode port.
    pub fn is_cluster_mode(&self) -> bool {
        self.client.is_cluster_mode
    }

    /// Whether the connection acts as some user. Until it does, it is allowed very little memory.
    pub fn is_logged_in(&self) -> bool {
        self.client.access.user_name().is_some()
    }

    /// The user that the connection acts as, if it has logged in or need not.
    pub fn user_name(&self) -> Option<&str> {
        self.client.access.user_name()
    }

    /// Takes the logins and denials since this was last called.
    #[inline]
    pub fn take_audit_entries(&mut self) -> Vec<crate::AuditEntry> {
        self.client.replies.audit.take_entries()
    }

    /// Whether [`Session::poll`] may have something to do.
    pub fn needs_poll(&self) -> bool {
        self.needs_poll
    }

    /// Whether it holds input that a poll may run.
    pub fn has_input_to_run(&self) -> bool {
        self.needs_poll && !self.needs_input()
    }

    /// Whether it can run no further command without more input.
    fn needs_input(&self) -> bool {
        self.parser.is_starved() || self.parser.backlog() == 0
    }

    /// Bytes for the client. Send them even while a call is in flight: a client that has seen
    /// `QUEUED` is less likely to resend its block.
    #[inline(always)]
    pub fn output(&self) -> &[u8] {
        self.client.replies.unsent()
    }

    /// The first `count` bytes of the output have been sent.
    pub fn written(&mut self, count: usize) {
        self.needs_poll |= self.must_yield();
        self.client.replies.mark_sent(count);
        self.run_bytes = 0;
        self.is_client_stalled |= self.is_output_full();
        let has_call = self.client.call.is_some() && self.pipeline.is_empty();
        self.needs_poll &= !self.is_output_full() || has_call;
    }

    /// Gives up all of [`Session::output`], for the caller to send.
    pub fn take_output(&mut self) -> Vec<u8> {
        self.needs_poll |= self.must_yield();
        self.is_client_stalled = true;
        self.client.replies.take_unsent()
    }

    /// When the node read the command whose call [`Session::poll`] has just returned.
    pub fn read_at(&self) -> Instant {
        self.client.read_at
    }

    /// How much of its time the command of that call has used.
    pub fn waited(&self, now: Instant) -> Duration {
        now - self.arrivals.begun(self.client.read_at)
    }

    /// The commands that are served by the call that [`Session::poll`] has just returned, each as the
    /// offset in the input at which it ends. For a block, that is its `EXEC`.
    pub fn commands_of(&self, id: CallId) -> Vec<u64> {
        match id.0 {
            Caller::Current | Caller::Async(_) => vec![self.current.end],
            Caller::Clock => Vec::new(),
            Caller::Queued(sequence) => vec![self.pipeline.source(sequence).end],
            Caller::Batch => self.pipeline.batch_sources().map(|source| source.end).collect(),
        }
    }

    /// Notes the request that this session has just made, for the slow log.
    #[inline]
    pub fn note_request(&self, request: &Request, note: &mut RequestNote) {
        note.fill(&self.client, request);
    }

    /// Whether any command has been run or queued, and has yet to be answered.
    pub fn is_waiting(&self) -> bool {
        self.has_commands_under_way()
            || !self.refusals.is_empty()
            || self.holds_refusals()
            || self.lookahead.is_some() && !self.client.closing
    }

    fn has_commands_under_way(&self) -> bool {
        self.client.awaited.is_some()
            || self.client.async_requests.len() > 0
            || !self.pipeline.is_empty()
    }

    /// Whether it has no timer and no command that blocks, is not closing, and is not being sent a large command.
    #[inline]
    pub fn is_undisturbed(&self) -> bool {
        self.held.is_empty()
            && self.lookahead.is_none()
            && self.blocked.is_none()
            && self.consumer().is_none()
            && !self.client.closing
            && self.parser.large_command().is_none()
    }

    /// Whether it holds more than one command, and so uses the memory for compiling ahead.
    pub fn is_pipelining(&self) -> bool {
        self.pipeline.len() > 1
    }

    /// Whether it will take no further command.
    pub fn is_closing(&self) -> bool {
        self.client.closing
    }

    /// Whether it is closing because it has been killed, has lost its user or its channels, or is owed too many refusals.
    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed
    }

    /// Whether the last reply has been sent, and the connection should be closed.
    pub fn is_finished(&self) -> bool {
        self.client.closing && !self.is_waiting() && self.output().is_empty()
    }

    /// Checks that the session's state is consistent. It walks the whole pipeline, so it is for tests.
    pub fn verify(&self) -> Consistency {
        let Client { call, awaited, async_requests, .. } = &self.client;
        verify!(call.is_none() || awaited.is_some(), "nothing waits for the call {call:?}");
        verify!(
            async_requests.len() == 0 || self.pipeline.is_empty(),
            "ASYNC commands overlap with commands that must be answered in order"
        );
        self.pipeline.verify()
    }

    /// Ends the session. The node must make the request, if there is one, and drop its answer.
    pub fn close(self) -> Option<Request> {
        match self.client.call {
            Some(Call::Request(unpin @ Request::Unpin(_))) => Some(unpin),
            _ => self.client.pin.map(Request::Unpin),
        }
    }
}
