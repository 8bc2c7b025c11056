//! A [blocking pop](crate::commands::blocking) that has found nothing.
//!
//! It holds nothing in any shard. It *looks* at its keys with an ordinary read, ever less often, as far as the last
//! for which it is first in line. It tries to pop from the first of them that exists, if it is first in that line.
//! So no election, move or split can make it miss an element.
//! Each look and each try has the time of a new command, but the pop gains no more than its timeout that way.
//!
//! A [consumer of the feed](Consumer) waits by the same calls, though it stands in no line.

use std::time::Duration;

use tallyport_model::{
    Blob, Instant,
    collections::CollectionKind,
    request::{Answer, Request},
    step::{Op, OutputRef, ReadOp},
};

use super::{Session, pipeline::lacks_shard};
use crate::{
    api::Response,
    client::{Awaited, consumer::Consumer},
    commands::{blocking, command::Command},
    error::{Result, UNBLOCKED},
    limits::blocked::{
        LONGEST_PAUSE, LONGEST_SLEEP, MAX_QUEUED_KEYS, PAUSE_DIVISOR, PAUSE_PER_KEY, SHORTEST_PAUSE,
    },
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, KeptArguments},
};

const ENDED: &str = "UNAVAILABLE the connection is closing; this command had no effect";

/// A key, with the type code of the collection that a pop wants there.
pub type AwaitedKey = (Blob, i64);

/// Where a pop stands among those of its node that wait.
#[derive(Default)]
pub struct Standing {
    /// For each of its [keys](Session::awaited_keys), whether another pop has waited for that longer.
    pub is_behind: Vec<bool>,
    /// When a pop in one of its lines last failed for want of a shard.
    pub failed_at: Option<Instant>,
    /// About how many keys this worker polls.
    pub polled_keys: usize,
    /// How many consumers of the feed wait on this node.
    pub consumers: usize,
}

pub struct Blocked {
    command: &'static Command,
    kind: CollectionKind,
    arguments: KeptArguments,
    /// When its time as a command began to run, and when its timeout did.
    since: Option<(Instant, Instant)>,
    /// When it came to be first in line for some key.
    first_since: Option<Instant>,
    state: State,
    /// The keys that its last look was for, each as its index if it may pop from that.
    looked_for: Vec<Option<usize>>,
    /// When it last made sure that the shards of all its keys serve, if it has since its first try.
    checked_at: Option<Instant>,
    /// Whether its connection is ending, so that nobody may be left to take what it pops.
    is_abandoned: bool,
    /// After `CLIENT UNBLOCK`, whether it is to be answered with an error.
    unblocked: Option<bool>,
}

#[derive(Clone, Copy)]
enum State {
    Trying {
        is_last: bool,
    },
    /// It has found nothing, and has yet to be told the time.
    Idle,
    /// Others are before it for all of its keys.
    InLine,
    Asleep {
        until: Instant,
    },
    Looking {
        is_last: bool,
    },
}

impl Blocked {
    /// For a command that has just begun its first try, if it is one that waits.
    #[inline]
    pub fn of(command: &'static Command, arguments: Arguments) -> Option<Box<Blocked>> {
        let kind = blocking::awaited_kind(command)?;
        let (arguments, state) = (arguments.keep(), State::Trying { is_last: false });
        Some(Box::new(Blocked {
            command,
            kind,
            arguments,
            since: None,
            first_since: None,
            state,
            looked_for: Vec::new(),
            checked_at: None,
            is_abandoned: false,
            unblocked: None,
        }))
    }

    pub fn memory(&self) -> usize {
        let size = self.arguments.borrow().size();
        size_of::<Blocked>()
            + size.bytes
            + size.arguments * size_of::<[usize; 2]>()
            + size_of_val(&self.looked_for[..])
    }

    fn keys_and_timeout(&self) -> (Arguments<'_>, Duration) {
        blocking::keys_and_timeout(self.command, self.arguments.borrow()).expect("it has compiled")
    }
}

impl Session {
    #[inline]
    pub(super) fn consumer(&self) -> Option<&Consumer> {
        if let Some(Awaited::Changes(consumer)) = &self.client.awaited {
            Some(consumer)
        } else {
            None
        }
    }

    /// If a blocking command has found nothing and is unanswered, the offset in the input at which it ends.
    #[inline]
    pub fn blocked_command(&self) -> Option<u64> {
        if let Some(consumer) = self.consumer() {
            return consumer.has_found_nothing().then_some(self.current.end);
        }
        let blocked = self.blocked.as_ref()?;
        (blocked.since.is_some() || !matches!(blocked.state, State::Trying { .. }))
            .then_some(self.current.end)
    }

    /// Whether a blocking pop has begun. One that has only been compiled may be behind a whole pipeline.
    pub(super) fn has_begun_blocking_pop(&self) -> bool {
        self.blocked.is_some() && self.pipeline.is_empty()
    }

    /// Whether its last blocking pop failed for want of a shard.
    pub fn has_pop_lacked_shard(&self) -> bool {
        self.has_pop_lacked_shard
    }

    /// Makes a blocking command give up, and says whether there was one.
    pub fn unblock(&mut self, with_error: bool) -> bool {
        if let Some(Awaited::Changes(consumer)) = &mut self.client.awaited {
            return consumer.unblock(with_error);
        }
        self.has_begun_blocking_pop()
            && self
                .blocked
                .as_mut()
                .is_some_and(|blocked| blocked.unblocked.replace(with_error).is_none())
    }

    /// The keys for which that command stands in line.
    pub fn awaited_keys(&self) -> Vec<AwaitedKey> {
        let Some(blocked) = &self.blocked else { return Vec::new() };
        let keys = blocked.keys_and_timeout().0.iter().take(MAX_QUEUED_KEYS);
        keys.map(|key| (key.into(), blocked.kind.type_code())).collect()
    }

    /// Lets a blocking command look again if that is due, and returns when to call this again. It must
    /// also be called after each response, and whenever the pop's standing has improved.
    pub fn review_blocked(
        &mut self,
        is_ending: bool,
        standing: &Standing,
        now: Instant,
    ) -> Option<Instant> {
        if let Some(Awaited::Changes(consumer)) = &mut self.client.awaited {
            if is_ending || self.client.closing {
                consumer.unblock(false);
            }
            let due = consumer.review(&mut self.client.call, standing.consumers, now);
            if self.client.call.is_some() {
                self.arrivals.renew(now);
                self.needs_poll = true;
            }
            return due;
        }
        let blocked = self.blocked.as_mut()?;
        blocked.is_abandoned |= is_ending || self.client.closing;
        let (begun, since) =
            *blocked.since.get_or_insert((self.arrivals.begun(self.client.read_at), now));
        let (keys, timeout) = blocked.keys_and_timeout();
        let left =
            blocked.unblocked.map_or(timeout.saturating_sub(now - since), |_| Duration::ZERO);
        if matches!(blocked.state, State::Trying { .. } | State::Looking { .. }) {
            return None;
        }
        let is_first = |index| standing.is_behind.get(index) != Some(&true);
        // Pops that need a lost shard would otherwise find that out one after another, and hold up their lines.
        let must_check = keys.len() > 1 && standing.failed_at > blocked.checked_at.or(Some(since));
        let is_due = blocked.is_abandoned || left.is_zero() || must_check;
        if !is_due && !(0..keys.len()).any(is_first) {
            blocked.state = State::InLine;
            return Some(now + left.min(LONGEST_SLEEP));
        }
        let polled = now - *blocked.first_since.get_or_insert(now);
        let pause = (polled / PAUSE_DIVISOR).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        let until = match blocked.state {
            State::Idle => now + pause.max(PAUSE_PER_KEY * standing.polled_keys as u32).min(left),
            State::Asleep { until } => until,
            _ => now,
        };
        if now < until && !is_due {
            blocked.state = State::Asleep { until };
            return Some(until);
        }
        blocked.state = State::Looking { is_last: left.is_zero() };
        let mut plan = Plan::default();
        let keys = blocked.keys_and_timeout().0;
        let last = (0..keys.len()).rfind(|&index| is_due || is_first(index));
        let chosen = 0..=last.expect("it is due, or first in some line");
        let asked =
            chosen.clone().try_for_each(|index| plan.ask(&keys[index], Op::ReadOp(ReadOp::Kind)));
        blocked.looked_for = chosen.map(|index| is_first(index).then_some(index)).collect();
        blocked.checked_at =
            if is_due { standing.failed_at.max(Some(now)) } else { blocked.checked_at };
        let asked = if blocked.is_abandoned { Err(ENDED.into()) } else { asked };
        self.arrivals.renew(begun + timeout.min(now - begun));
        (self.client.awaited, self.needs_poll) = (None, true);
        let look = |()| self.client.request(Request::Read(plan.flat), Awaited::Blocked);
        if let Err(error) = asked.and_then(look) {
            self.blocked = None;
            self.client.replies.error(error);
            self.client.replies.drop_muted();
        }
        None
    }

    /// As [`Client::resume`](crate::client::Client::resume), but a blocking pop that has found nothing
    /// goes on waiting.
    pub(super) fn resume_current(&mut self, awaited: Awaited, response: Response) -> Result {
        let client = &mut self.client;
        let Some(mut blocked) = self.blocked.take() else {
            return client.resume(awaited, response);
        };
        self.has_pop_lacked_shard = lacks_shard(&response);
        let has_found_nothing = match (blocked.state, response) {
            (State::Looking { .. }, ..) if blocked.is_abandoned => return Err(ENDED.into()),
            (State::Looking { .. }, ..) if let Some(with_error) = blocked.unblocked => {
                return if with_error {
                    Err(UNBLOCKED.into())
                } else {
                    client.replies.nil_array();
                    Ok(())
                };
            }
            (State::Looking { is_last }, Response::Answer(Answer::Snapshot { outputs, .. })) => {
                let wanted = OutputRef::Integer(blocked.kind.type_code());
                let mut seen = blocked.looked_for.iter().zip(&outputs);
                let found = seen.find(|(_, kind)| *kind == wanted).and_then(|(index, _)| *index);
                if let Some(index) = found {
                    blocked.state = State::Trying { is_last };
                    let retry =
                        blocking::retry_at(index, blocked.command, blocked.arguments.borrow());
                    client.start_read_modify_write(retry)?;
                } else if is_last {
                    client.replies.nil_array();
                    return Ok(());
                }
                found.is_none()
            }
            (State::Looking { .. }, refusal) => {
                return client.resume(Awaited::Single(ReplyFormat::Nil), refusal);
            }
            (state, response) => {
                let unsent = client.replies.unsent().len();
                client.resume(awaited, response)?;
                let is_nil = client.replies.take_back_nil(unsent);
                if is_nil && matches!(state, State::Trying { is_last: true }) {
                    client.replies.nil_array();
                    return Ok(());
                }
                is_nil
            }
        };
        if has_found_nothing {
            (blocked.state, client.awaited) = (State::Idle, Some(Awaited::Blocked));
        }
        self.blocked = client.awaited.is_some().then_some(blocked);
        Ok(())
    }
}
