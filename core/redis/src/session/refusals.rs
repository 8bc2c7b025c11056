//! Refusing the rest of a pipeline that the node can neither run nor hold.
//!
//! Its client reads no reply until it has sent everything, so the node must go on reading. The commands
//! are only counted, and their replies are written when the client has taken those before them.

use std::collections::VecDeque;

use super::Session;
use crate::{
    client::multi::Block,
    commands::{async_requests, client::reply},
    error::{Limit, UNREAD},
    limits::refusals::MAX_RUNS,
    resp::{Frame, integer, is},
};

/// The refusals that are owed, in order.
#[derive(Default)]
pub struct Refusals(VecDeque<Run>);

struct Run {
    first: Refusal,
    /// How much each `ASYNC` command's number is above that of the one before.
    step: i32,
    count: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Refusal {
    Plain,
    Async(i64),
    /// `CLIENT REPLY` is obeyed and not refused, or its client would miscount every later reply. This is
    /// the index of its mode.
    Reply(usize),
}

const REPLY_MODES: [&str; 3] = ["on", "off", "skip"];

impl Run {
    /// Takes a further refusal, if it continues this run.
    fn takes(&mut self, next: Refusal) -> bool {
        let continues = match (self.first, next) {
            (Refusal::Async(first), Refusal::Async(next)) => {
                if self.count == 1 {
                    self.step = next.wrapping_sub(first) as i32;
                }
                first.wrapping_add(i64::from(self.step) * i64::from(self.count)) == next
            }
            (first, next) => first == next,
        } && self.count < u32::MAX;
        self.count += u32::from(continues);
        continues
    }
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.0.capacity() * size_of::<Run>()
    }

    fn push(&mut self, refusal: Refusal) {
        if !self.0.back_mut().is_some_and(|run| run.takes(refusal)) {
            self.0.push_back(Run { first: refusal, step: 0, count: 1 });
        }
    }

    fn pop(&mut self) -> Option<Refusal> {
        let run = self.0.front_mut()?;
        let refusal = run.first;
        if let Refusal::Async(number) = &mut run.first {
            *number = number.wrapping_add(run.step.into());
        }
        run.count -= 1;
        if run.count == 0 {
            self.0.pop_front();
            self.0.shrink_to(2 * self.0.len().next_power_of_two());
        }
        Some(refusal)
    }
}

impl Session {
    /// Answers `OVERLOADED` to all the input that it has not taken up, in next to no memory.
    pub fn refuse_input(&mut self) {
        while !self.client.closing {
            if self.refusals.0.len() == MAX_RUNS {
                (self.client.closing, self.is_dismissed) = (true, true);
                return;
            }
            let mut mode = None;
            if self.parser.peek().is_none() && self.parser.large_command().is_some() {
                self.parser.refuse(Limit::Memory);
            }
            let (name, number) = match self.parser.peek() {
                Some(Frame::Command(words)) => {
                    if words.len() == 3 && is(&words[0], "client") && is(&words[1], "reply") {
                        mode = REPLY_MODES.iter().position(|mode| is(&words[2], mode));
                    }
                    (words.get(0).unwrap_or_default(), words.get(1).and_then(|it| integer(it).ok()))
                }
                Some(Frame::Oversized { name, number, .. }) => (name, number),
                Some(Frame::Broken(_)) | None => return,
            };
            let block = &mut self.client.block;
            let refusal = number.filter(|_| is(name, "async")).map(Refusal::Async);
            let refusal = refusal.or(mode.map(Refusal::Reply)).filter(|_| !block.open);
            self.refusals.push(refusal.unwrap_or(Refusal::Plain));
            // The refusals may end at any command, and no part of a block may then run without the rest.
            if block.open && (is(name, "exec") || is(name, "discard")) {
                *block = Block::default();
                // mutant: refused_block_runs_in_part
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
            && let Some(refusal) = self.refusals.pop()
        {
            self.client.replies.end_withholding();
            match refusal {
                Refusal::Async(number) => {
                    async_requests::refuse(&mut self.client, number, UNREAD.into())
                }
                Refusal::Plain => self.client.replies.refusal(UNREAD),
                Refusal::Reply(mode) => {
                    reply(&mut self.client, REPLY_MODES[mode].as_bytes()).expect("it is a mode")
                }
            }
            self.client.replies.drop_muted();
            if self.client.modes.muted_commands > 0 {
                self.client.end_command();
            }
        }
    }
}
