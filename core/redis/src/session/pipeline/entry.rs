//! What a pipeline keeps of each command.
//!
//! A small read or write without an ID has no allocation of its own. Its steps lie in a queue that the whole
//! pipeline shares, and become a request, alone or in a batch, only when it starts.

use tallyport_model::{
    Blob, Instant,
    request::Request,
    step::{Steps, StepsRef, Summary, UnixMillis},
};

use crate::{
    api::Sequence,
    client::{Awaited, read_modify_write::ReadModifyWrite},
    limits::IDLE_BUFFER_BYTES,
    reply::ReplyFormat,
};

/// What a session knows of a command that has just been compiled.
#[derive(Clone, Copy, Default)]
pub struct Source {
    pub name: &'static str,
    /// Its size as sent, and where in the connection's input it ends.
    pub bytes: usize,
    pub end: u64,
    pub read_at: Instant,
}

pub struct Entry {
    pub source: Source,
    /// Nothing, once the command has been answered.
    pub awaited: Option<Awaited>,
    /// It is empty if the command came with a request of its own.
    pub place: Place,
    /// Its reply if that was early, and those of the commands after it that needed no request or were refused one.
    pub held: Vec<u8>,
    pub rare: Option<Box<Rare>>,
    /// Its part of the pipeline's `request_bytes`.
    pub bytes: usize,
    /// How many unanswered commands it waits for because of a key or its messages.
    pub blockers: u32,
    pub is_write: bool,
    pub is_plain: bool,
    pub must_go_alone: bool,
    /// Whether it is in flight by itself.
    pub has_started: bool,
    pub has_scripts: bool,
    /// Whether its [scripts](super::scripts) have begun to run in the session.
    pub is_in_session: bool,
    pub has_failed: bool,
}

/// What most commands do without. It goes when the command is answered.
#[derive(Default)]
pub struct Rare {
    /// It is kept while it is part of a larger batch, in case that has to be split.
    pub request: Option<Request>,
    /// What compiles it, if it depends on the time and may yet have to start.
    pub read_modify_write: Option<Box<ReadModifyWrite>>,
    /// The time from which its [lifetimes](crate::plan::lifetimes) count.
    pub origin: Option<UnixMillis>,
    /// The commands that wait for it.
    pub dependents: Vec<Sequence>,
}

impl Entry {
    #[inline(always)]
    pub fn new(
        source: Source,
        awaited: Awaited,
        place: Place,
        is_write: bool,
        is_plain: bool,
    ) -> Entry {
        Entry {
            bytes: size_of::<Entry>() + source.bytes + place.length,
            source,
            awaited: Some(awaited),
            place,
            held: Vec::new(),
            rare: None,
            blockers: 0,
            is_write,
            is_plain,
            must_go_alone: false,
            has_started: false,
            has_scripts: false,
            is_in_session: false,
            has_failed: false,
        }
    }

    pub fn rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    /// Its own request, if it has one that is yet to go.
    #[inline(always)]
    pub fn request(&self) -> Option<&Request> {
        self.rare.as_ref()?.request.as_ref()
    }

    /// Gives it another request to start.
    pub fn set_request(&mut self, request: Request) {
        (self.is_write, self.has_started) = (matches!(request, Request::Write { .. }), false);
        self.rare().request = Some(request);
    }

    #[inline(always)]
    pub fn request_of(&self, steps: Steps) -> Request {
        match self.is_write {
            true => Request::Write { steps, idempotency_key: None },
            false => Request::Read(steps),
        }
    }

    /// It is about to start at this time. If it is a `TTL` that was compiled with an earlier one, it counts from this.
    #[inline]
    pub fn date_reply(&mut self, time: Option<UnixMillis>) {
        if self.rare.as_ref().is_some_and(|rare| rare.origin.is_some())
            && let Some(Awaited::Single(ReplyFormat::Expiry { origin, .. })) = &mut self.awaited
        {
            // mutant: ttl_counts_from_start
            *origin = time.unwrap_or(*origin);
        }
    }

    pub fn dependents(&self) -> &[Sequence] {
        self.rare.as_ref().map_or(&[], |rare| &rare.dependents)
    }
}

/// The flat steps of a pipeline's commands, in order.
#[derive(Default)]
pub struct StepQueue {
    bytes: Vec<u8>,
    /// How many bytes have been dropped from the front, and how many more are no longer needed.
    dropped: usize,
    spent: usize,
}

/// Where a command's steps lie in a [`StepQueue`].
#[derive(Clone, Copy)]
pub struct Place {
    start: usize,
    length: usize,
    summary: Summary,
}

impl StepQueue {
    #[inline(always)]
    pub fn push(&mut self, steps: StepsRef) -> Place {
        let place =
            Place { length: steps.as_bytes().len(), summary: steps.summary(), ..self.nothing() };
        self.bytes.extend_from_slice(steps.as_bytes());
        place
    }

    /// The place of no steps, at the end.
    #[inline(always)]
    pub fn nothing(&self) -> Place {
        let start = self.dropped.wrapping_add(self.bytes.len());
        Place { start, length: 0, summary: Summary::default() }
    }

    #[inline(always)]
    pub fn get(&self, Place { start, length, summary }: Place) -> StepsRef<'_> {
        StepsRef::from_parts(&self.bytes[start.wrapping_sub(self.dropped)..][..length], summary)
    }

    /// The steps with which a command would start.
    #[inline(always)]
    pub fn of<'a>(&'a self, entry: &'a Entry) -> StepsRef<'a> {
        match entry.request() {
            Some(request) => id_and_steps(request).1,
            None => self.get(entry.place),
        }
    }

    /// Spent bytes go once they outnumber the rest, so that moving the rest is paid for.
    pub fn drop_before(&mut self, place: Place) {
        self.spent = place.start.wrapping_sub(self.dropped);
        if self.spent > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.spent));
            self.bytes.shrink_to(IDLE_BUFFER_BYTES.max(4 * self.bytes.len()));
            self.dropped = place.start;
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(IDLE_BUFFER_BYTES);
        self.spent = 0;
    }

    /// The memory that holds no command's steps.
    pub fn spare_bytes(&self) -> usize {
        self.bytes.capacity() - self.bytes.len() + self.spent
    }
}

#[inline(never)]
pub fn id_and_steps(request: &Request) -> (Option<&Blob>, StepsRef<'_>) {
    match request {
        Request::Read(steps) => (None, steps.view()),
        Request::Write { steps, idempotency_key } => {
            (idempotency_key.as_ref().map(|idempotency_key| &idempotency_key.id), steps.view())
        }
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
