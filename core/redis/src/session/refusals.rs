//! Refusing the rest of a pipeline that the node can neither run nor hold.
//!
//! Its client reads no reply until it has sent everything, so the node must go on reading. The commands
//! are only counted, and their replies are written when the client has taken those before them.

use std::collections::VecDeque;

use super::Session;
use crate::{
    client::multi::Block,
    commands::async_requests,
    error::{Limit, UNREAD},
    resp::{Frame, integer, is},
};

/// `ASYNC` commands that are not numbered in order each take a run. Beyond this many, they wait.
const MAX_RUNS: usize = 1 << 16;

/// The refusals that are owed, in order.
#[derive(Default)]
pub struct Refusals(VecDeque<Run>);

struct Run {
    /// If these are `ASYNC` commands, the number of the first. The others count up from it.
    number: Option<i64>,
    count: i64,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.0.capacity() * size_of::<Run>()
    }

    fn push(&mut self, number: Option<i64>) {
        match self.0.back_mut() {
            Some(run) if run.number.map(|it| it.wrapping_add(run.count)) == number => {
                run.count += 1
            }
            _ => self.0.push_back(Run { number, count: 1 }),
        }
    }

    fn pop(&mut self) -> Option<Option<i64>> {
        let run = self.0.front_mut()?;
        let number = run.number;
        (run.number, run.count) = (number.map(|it| it.wrapping_add(1)), run.count - 1);
        if run.count == 0 {
            self.0.pop_front();
            self.0.shrink_to(2 * self.0.len().next_power_of_two());
        }
        Some(number)
    }
}

impl Session {
    /// Answers `OVERLOADED` to all the input that it has not taken up, in next to no memory.
    pub fn refuse_input(&mut self) {
        while self.refusals.0.len() < MAX_RUNS && !self.client.closing {
            if self.parser.peek().is_none() && self.parser.large_command().is_some() {
                self.parser.refuse(Limit::Memory);
            }
            let (name, number) = match self.parser.peek() {
                Some(Frame::Command(words)) => {
                    (words.get(0).unwrap_or_default(), words.get(1).and_then(|it| integer(it).ok()))
                }
                Some(Frame::Oversized { name, number, .. }) => (name, number),
                Some(Frame::Broken(_)) | None => return,
            };
            let block = &mut self.client.block;
            self.refusals.push(number.filter(|_| is(name, "async") && !block.open));
            // The refusals may end at any command, and no part of a block may then run without the rest.
            if block.open && (is(name, "exec") || is(name, "discard")) {
                *block = Block::default();
            } else if block.open || is(name, "multi") {
                block.shed();
            } else if is(name, "watch") {
                block.watch_failed = true;
            }
            self.parser.consume();
            self.needs_poll = true;
        }
    }

    /// Writes as many of the refusals as the output has room for, once it is their turn.
    pub(super) fn write_refusals(&mut self) {
        while !self.refusals.is_empty()
            && !self.has_commands_under_way()
            && !self.is_output_full()
            && let Some(number) = self.refusals.pop()
        {
            self.client.replies.end_withholding();
            match number {
                Some(number) => async_requests::refuse(&mut self.client, number, UNREAD.into()),
                None => self.client.replies.fixed_error(UNREAD),
            }
            self.client.replies.drop_muted();
        }
    }
}
