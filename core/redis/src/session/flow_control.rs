//! Bounds the memory of one connection: when to stop reading, and when to stop running commands.

use super::Session;
use crate::{
    client::{Awaited, Client, multi::Block},
    error::Limit,
    limits::{BUFFER_BYTES, MAX_UNAUTHENTICATED_BYTES},
    resp::is,
};

impl Session {
    /// Limits the memory for commands that are compiled ahead. One command always fits.
    pub fn limit_pipeline(&mut self, bytes: usize) {
        self.pipeline.allowance = Some(bytes);
    }

    /// Says how many requests the node has room for. Further `ASYNC` commands wait, and are not refused.
    pub fn limit_async(&mut self, requests: usize) {
        self.client.async_requests.room = Some(requests);
    }

    /// Says how many bytes of steps the node would now take in one request. A command whose copies of
    /// its key come to more is answered `OVERLOADED` before they are made. A small command always fits.
    #[inline]
    pub fn limit_steps(&mut self, bytes: usize) {
        self.client.room_for_steps = Some(bytes);
    }

    /// Says how much output may be unsent before commands stop running. At first it is one buffer.
    pub fn limit_output(&mut self, bytes: usize) {
        self.needs_poll |= std::mem::replace(&mut self.output_limit, bytes) < bytes;
    }

    /// Says how much input it may hold before it wants no more. At first it is one buffer.
    pub fn limit_input(&mut self, bytes: usize) {
        self.input_limit = bytes;
    }

    /// Gives back the room that its buffers are not using.
    pub fn shrink(&mut self) {
        self.parser.shrink();
        self.client.replies.shrink();
        self.client.async_requests.unanswered.shrink_to_fit();
        self.pipeline.shrink();
        self.arrivals.shrink();
    }

    /// Drops a large block, or many watches. The next `EXEC` then fails, and has no effect.
    pub fn shed_block(&mut self) {
        match &mut self.client.block {
            block if block.memory() <= BUFFER_BYTES => {}
            block if block.open => block.shed(),
            block => {
                let watch_was_invalid = block.watch_was_invalid;
                *block = Block::default();
                (block.watch_failed, block.watch_was_invalid) = (true, watch_was_invalid);
            }
        }
    }

    /// Says how much more memory a block may take, while it is open or its steps are worked out. One
    /// that outgrows it is dropped, and answered `OVERLOADED`. A small block always fits.
    pub fn limit_block_growth(&mut self, bytes: usize) {
        let most = self.block_bytes().saturating_add(bytes);
        self.client.room = Some(bytes);
        self.client.block_allowance = Some(most.max(BUFFER_BYTES));
    }

    /// Whether a `MULTI` has been run, and its `EXEC` has not.
    pub fn has_open_block(&self) -> bool {
        self.client.block.open
    }

    /// Whether `EXEC` has been run, or a command like it, and its steps are still being worked out.
    pub fn is_working_out_steps(&self) -> bool {
        matches!(self.client.awaited, Some(Awaited::ReadModifyWrite(_)))
    }

    /// Whether to read from the client. Ask again after each [`Session::poll`].
    pub fn wants_input(&self) -> bool {
        let room = if self.is_logged_in() { self.input_limit } else { MAX_UNAUTHENTICATED_BYTES };
        let is_early = self.parser.large_command().is_some() && !self.may_take_large_command();
        let is_needed = self.parser.is_starved() && !is_early
            || self.lookahead.as_ref().is_some_and(|ahead| ahead.wants_input());
        !self.client.closing && (is_needed || self.parser.backlog() < room)
    }

    /// A large command runs with nothing else under way, and until it can, it waits in the socket.
    fn may_take_large_command(&self) -> bool {
        self.pipeline.is_empty() && !self.is_output_full()
    }

    pub(super) fn may_run(&self) -> bool {
        let is_held_up = self.must_yield() || self.pipeline.is_full() || !self.refusals.is_empty();
        !self.client.closing && !is_held_up
    }

    #[inline]
    pub(super) fn must_yield(&self) -> bool {
        self.is_output_full() || self.run_bytes >= BUFFER_BYTES
    }

    #[inline]
    pub(super) fn is_output_full(&self) -> bool {
        let limit = if self.is_logged_in() { self.output_limit } else { MAX_UNAUTHENTICATED_BYTES };
        // Only a part of a stream is in the output, and no reply can be put behind the rest.
        self.output().len() >= limit || self.stream_bytes() > 0
    }

    pub(super) fn limit_unauthenticated_input(&mut self) {
        let skipped = self.parser.take_skipped_bytes();
        if self.is_logged_in() {
            return;
        }
        self.skipped_before_login += skipped;
        // The length that a command announces counts, so no memory is ever set aside for this one.
        let announced = if self.parser.is_starved() { self.parser.announced_bytes() } else { 0 };
        self.client.closing |= announced.max(self.skipped_before_login) > MAX_UNAUTHENTICATED_BYTES;
    }

    /// The memory held for input, output and the next `EXEC`.
    pub fn buffered_bytes(&self) -> usize {
        let Client { replies, async_requests, .. } = &self.client;
        let commands = self.pipeline.memory()
            + self.block_bytes()
            + self.exec_bytes()
            + async_requests.memory()
            + self.blocked.as_ref().map_or(0, |blocked| blocked.memory())
            + self.consumer().map_or(0, |consumer| consumer.memory())
            + self.client.subscriptions.memory()
            + self.refusals.memory()
            + self.lookahead.as_ref().map_or(0, |ahead| ahead.memory())
            + self.held.memory();
        self.parser.memory() + self.arrivals.memory() + replies.memory() + commands
    }

    fn block_bytes(&self) -> usize {
        let read_modify_write = match &self.client.awaited {
            Some(Awaited::ReadModifyWrite(read_modify_write)) => read_modify_write.memory(),
            _ => 0,
        };
        self.client.block.memory() + read_modify_write
    }

    /// What a block still holds after its `EXEC`, if it is too large for the pipeline: all of itself
    /// while earlier commands are unanswered, and then what it needs for its reply.
    fn exec_bytes(&self) -> usize {
        match &self.client.awaited {
            Some(Awaited::Exec(_)) if self.client.call.is_some() => self.current.bytes,
            Some(Awaited::Exec(reply_formats)) => {
                reply_formats.iter().map(|it| size_of_val(it) + it.argument_bytes()).sum()
            }
            _ => 0,
        }
    }

    /// The part of that which is held for a page of history, until the client has taken its lines.
    pub fn stream_bytes(&self) -> usize {
        self.client.replies.stream_bytes()
    }

    /// If a large command is arriving: how many of its bytes are here, and at least how many are not.
    pub fn large_command(&self) -> Option<(usize, usize)> {
        self.parser.large_command().filter(|_| self.may_take_large_command() && self.is_logged_in())
    }

    /// The bytes of the large commands that have been run or queued since this was last asked.
    pub fn take_large_bytes(&mut self) -> usize {
        self.parser.take_large_bytes()
    }

    /// Answers the arriving large command `OVERLOADED` without keeping it, and says whether it could.
    /// It cannot while the reply would have to wait for those of earlier commands.
    pub fn shed_large_command(&mut self) -> bool {
        let can = !self.is_waiting()
            || self.client.async_requests.len() > 0 && is(self.parser.name(), "async");
        if can {
            self.parser.refuse(Limit::Memory);
            // This drops what has arrived of it.
            self.parser.peek();
            self.needs_poll = true;
        }
        can
    }

    /// Whether the open block has lost a command to [`Session::shed_large_command`].
    pub fn is_block_refused(&self) -> bool {
        self.client.block.lacked_memory
    }
}
