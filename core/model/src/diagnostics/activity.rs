//! What a thread is working on, so that a crash or an endless turn can be blamed on its request.
//!
//! Code that takes up a request or a replica *enters* an activity, which lasts until the returned
//! [`Scope`] is dropped. Nothing in the core reads them. The server logs them when a thread panics,
//! and when a worker is stuck. They hold no keys, values or arguments, which may be secret.
//!
//! A stuck thread cannot speak for itself, so the record is made of atomics that another can read.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use crate::{GroupId, protocol::Attempt};

/// Activities that are nested more deeply than this are not recorded.
const MAX_DEPTH: usize = 4;
/// An ID or a command's name is cut to this many words of 8 bytes.
const TEXT_WORDS: usize = 8;

/// What is being done with a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// A coordinator is polling the request's task.
    Coordinate,
    /// A participant is evaluating its steps and logging an intent.
    Prepare,
    /// The anchor is evaluating its steps and logging the transaction record.
    Decide,
    /// Storing or looking up the outcome of an ID.
    FinalizeOutcome,
    /// Deleting a key whose time to live has ended.
    Expire,
    /// Evaluating the steps of a snapshot read.
    Read,
    /// Applying the writes of an intent that has committed.
    Resolve,
    /// Taking over an intent that an earlier leader logged.
    Inherit,
}

/// How each [`Action`] is described, in order.
const ACTIONS: [&str; 8] = [
    "coordinating",
    "preparing",
    "deciding",
    "settling the ID of",
    "expiring a key by",
    "reading for",
    "applying the intent of",
    "inheriting the intent of",
];
const REPLICA: u64 = ACTIONS.len() as u64;
const COMMAND: u64 = REPLICA + 1;

/// What names a request. Only its coordinator, its anchor and its receipt's shard know its ID, but
/// all of its shards know its attempt.
pub struct RequestName<'a> {
    /// The current attempt, if one has begun.
    pub attempt: Option<Attempt>,
    /// The client's ID for the transaction, where that is known.
    pub id: Option<&'a [u8]>,
    /// How many of the request's steps are here.
    pub steps: usize,
    /// How many different keys the steps name, where that has been worked out.
    pub keys: Option<usize>,
}

/// Ends an activity when it is dropped.
#[must_use = "the activity ends when this is dropped"]
pub struct Scope {
    activities: &'static Activities,
    /// How many it is nested in.
    depth: usize,
}

/// Enters the work of a replica whose log is committed up to `log_index`.
#[inline]
pub fn enter_replica(group: GroupId, log_index: u64) -> Scope {
    // A turn enters replicas dozens of times, so this writes only what describes one.
    let write = |frame: &Frame| {
        frame.kind.store(REPLICA, Relaxed);
        frame.numbers[0].store(group.0.into(), Relaxed);
        frame.numbers[1].store(log_index, Relaxed);
    };
    enter_with(write)
}

/// Enters the handling of a client's command, whose name comes from the command table.
#[inline]
pub fn enter_command(name: &'static str, arguments: usize) -> Scope {
    enter(COMMAND, [arguments as u64, 0, 0, 0], name.as_bytes())
}

/// Enters some work on behalf of a request.
#[inline]
pub fn enter_request(action: Action, name: RequestName) -> Scope {
    let Attempt { start_ts, incarnation } = name.attempt.unwrap_or_default();
    let numbers = [start_ts.0, incarnation, name.steps as u64, name.keys.unwrap_or(0) as u64];
    enter(action as u64, numbers, name.id.unwrap_or_default())
}

/// The calling thread's activities, for it or any other thread to describe later.
#[inline(always)]
pub fn of_this_thread() -> &'static Activities {
    CURRENT.get().unwrap_or_else(first_of_this_thread)
}

/// A server's threads last as long as it does, so their records are never freed.
#[cold]
fn first_of_this_thread() -> &'static Activities {
    let activities = Box::leak(Box::default());
    CURRENT.set(Some(activities));
    activities
}

thread_local! {
    static CURRENT: Cell<Option<&'static Activities>> = const { Cell::new(None) };
}

/// One thread's activities, outermost first. Only that thread writes them.
#[derive(Default)]
pub struct Activities {
    depth: AtomicUsize,
    frames: [Frame; MAX_DEPTH],
}

#[derive(Default)]
struct Frame {
    kind: AtomicU64,
    numbers: [AtomicU64; 4],
    text_length: AtomicUsize,
    text: [AtomicU64; TEXT_WORDS],
}

#[inline]
fn enter(kind: u64, numbers: [u64; 4], text: &[u8]) -> Scope {
    enter_with(|frame| frame.set(kind, numbers, text))
}

#[inline(always)]
fn enter_with(write: impl FnOnce(&Frame)) -> Scope {
    let activities = of_this_thread();
    let depth = activities.depth.load(Relaxed);
    if let Some(frame) = activities.frames.get(depth) {
        write(frame);
    }
    activities.depth.store(depth.wrapping_add(1), Relaxed);
    Scope { activities, depth }
}

impl Drop for Scope {
    #[inline(always)]
    fn drop(&mut self) {
        self.activities.depth.store(self.depth, Relaxed);
    }
}

impl Activities {
    /// One line for the log, which is empty if the thread is in no activity. If the thread is
    /// entering activities meanwhile, the line may mix two of them.
    pub fn describe(&self) -> String {
        let frames = self.frames.iter().take(self.depth.load(Relaxed));
        frames.map(Frame::describe).collect::<Vec<_>>().join(", ")
    }
}

impl Frame {
    #[inline]
    fn set(&self, kind: u64, numbers: [u64; 4], text: &[u8]) {
        self.kind.store(kind, Relaxed);
        self.numbers.iter().zip(numbers).for_each(|(slot, number)| slot.store(number, Relaxed));
        self.text_length.store(text.len(), Relaxed);
        if !text.is_empty() {
            self.set_text(text);
        }
    }

    #[inline(never)]
    fn set_text(&self, text: &[u8]) {
        let (whole, rest) = text.as_chunks::<8>();
        for (slot, &bytes) in self.text.iter().zip(whole) {
            slot.store(u64::from_le_bytes(bytes), Relaxed);
        }
        let last = match text.last_chunk() {
            Some(&bytes) => u64::from_le_bytes(bytes) >> 8 >> (56 - 8 * rest.len()),
            None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        self.text.get(whole.len()).into_iter().for_each(|slot| slot.store(last, Relaxed));
    }

    fn describe(&self) -> String {
        let (kind, text) = (self.kind.load(Relaxed), self.text());
        match (kind, self.numbers.each_ref().map(|number| number.load(Relaxed))) {
            (REPLICA, [group, index, ..]) if group == GroupId::MAP.0.into() => {
                format!("in the shard map at log index {index}")
            }
            (REPLICA, [shard, index, ..]) => format!("in shard {shard} at log index {index}"),
            (COMMAND, [arguments, ..]) => {
                format!("running {} with {arguments} arguments", text.to_uppercase())
            }
            (action, [start_ts, incarnation, steps, keys]) => {
                let action = ACTIONS[action as usize];
                let if_known = |is_known: bool, words| if is_known { words } else { String::new() };
                let keys = if_known(keys > 0, format!(" on {keys} keys"));
                let id = if_known(!text.is_empty(), format!(" with ID \"{text}\""));
                let attempt =
                    if_known(start_ts > 0, format!(" (attempt {start_ts}-{incarnation:x})"));
                format!("{action} a request of {steps} steps{keys}{id}{attempt}")
            }
        }
    }

    fn text(&self) -> String {
        let length = self.text_length.load(Relaxed);
        let bytes = self.text.iter().flat_map(|word| word.load(Relaxed).to_le_bytes());
        let bytes: Vec<u8> = bytes.take(length).collect();
        format!("{}{}", bytes.escape_ascii(), if length > bytes.len() { "..." } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;

    #[test]
    fn another_thread_can_describe_nested_activities_until_they_end() {
        let activities = of_this_thread();
        let describe =
            || std::thread::scope(|it| it.spawn(|| activities.describe()).join().unwrap());
        let replica = enter_replica(GroupId(3), 812);
        let attempt = Some(Attempt { start_ts: Timestamp(9), incarnation: 255 });
        let name = RequestName { attempt, id: Some(b"{ann}order\n17"), steps: 7, keys: Some(4) };
        let request = enter_request(Action::Inherit, name);
        assert_eq!(
            describe(),
            "in shard 3 at log index 812, inheriting the intent of a request of 7 steps on 4 keys \
             with ID \"{ann}order\\n17\" (attempt 9-ff)"
        );
        drop(request);
        assert_eq!(describe(), "in shard 3 at log index 812");
        drop(replica);
        assert_eq!(describe(), "");
    }

    #[test]
    fn a_long_id_is_cut_short() {
        let name = RequestName { attempt: None, id: Some(&[b'x'; 99]), steps: 2, keys: None };
        let _scope = enter_request(Action::Coordinate, name);
        let expected =
            format!("coordinating a request of 2 steps with ID \"{}...\"", "x".repeat(64));
        assert_eq!(of_this_thread().describe(), expected);
    }
}
