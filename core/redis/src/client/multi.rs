//! `MULTI` blocks: what a connection gathers for its next `EXEC`, which is watches and commands.
//!
//! Commands are compiled as they are queued, so a malformed one is refused at once and spoils the
//! block before its ID is used. One that must ask something first is only checked then, and is
//! compiled by a read-modify-write after `EXEC`.

use std::ops::Range;

use tallyport_model::{
    Blob, Slot, Timestamp, codec,
    pubsub::Topic,
    request::{IdempotencyKey, MAX_RECEIPT_BYTES, Request},
    step::{Op, Reason, Step, StepError, Steps, Traits},
};

use crate::{
    error::{Error, Limit, Result},
    limits::{
        MAX_BLOCK_COMMANDS,
        client_multi::{FIRST_COMMANDS, FIRST_STEP_BYTES},
    },
    plan::{
        Compile, Fingerprint, Plan,
        publications::{published_in, topic},
    },
    reply::{ReplyFormat, outcome::BLOCK_POSITIONS},
    resp::{Arguments, KeptArguments, Size},
    script_cache::identity,
};

#[derive(Default)]
pub struct Block {
    /// `MULTI` has been seen.
    pub open: bool,
    /// A command was refused, so `EXEC` will be.
    pub spoiled: bool,
    /// A command was dropped for want of memory. `EXEC` then answers `OVERLOADED`, because
    /// `EXECABORT` would read as final.
    pub lacked_memory: bool,
    /// A `WATCH` failed, so nobody can say that its keys are unchanged.
    pub watch_failed: bool,
    /// That `WATCH` was malformed or forbidden, so the block must not use up an ID.
    pub watch_was_invalid: bool,
    /// One of its commands is a write, even if that turns out to have nothing to do.
    pub has_write: bool,
    /// One of its commands runs or names a script.
    pub has_script: bool,
    /// One of its commands is `TIME`.
    has_time: bool,
    /// The channels on which its commands publish.
    pub channels: Vec<Topic>,
    /// The watches, and then the commands.
    pub plan: Plan,
    pub reply_formats: Vec<ReplyFormat>,
    pub deferred: Vec<Deferred>,
    /// How many arguments those have between them. The place of each is kept.
    deferred_words: usize,
    id: Option<Blob>,
    /// If it stands for a `TXN` that must ask something first, that transaction's ID.
    pub txn: Option<Box<IdempotencyKey>>,
    /// Of the commands alone: a client that reconnects to resend a block has lost its watches.
    fingerprint: Fingerprint,
    size: Size,
}

/// Whether the command of this name runs or names a script.
pub fn is_scripting(name: &str) -> bool {
    name == "script" || name.starts_with("eval")
}

/// A command whose steps and reply format are not yet known.
pub struct Deferred {
    /// Counted from 1.
    pub number: usize,
    /// How many of the block's steps come before its own.
    pub place: usize,
    pub compile: Compile,
    pub arguments: KeptArguments,
}

/// What `EXEC` comes to.
pub enum Exec {
    Ask(Request, Vec<ReplyFormat>),
    /// No command touches a key, and nothing need be remembered.
    Trivial(Vec<ReplyFormat>),
    WatchFailed,
}

impl Block {
    /// For the read-modify-write of a command outside `MULTI`.
    pub fn of_one(compile: Compile, arguments: Arguments) -> Block {
        let mut single = Block::default();
        single.defer(compile, arguments);
        single
    }

    /// Whether there is an open block, or a `WATCH` on which the next one will depend.
    pub fn is_in_use(&self) -> bool {
        self.open || self.watch_failed || !self.plan.flat.is_empty()
    }

    /// Whether `EXEC` must be refused without a request, and so leave any ID unused.
    pub fn is_invalid(&self) -> bool {
        self.spoiled || self.watch_was_invalid && self.id.is_some()
    }

    /// Makes room for a command, or for the keys of a `WATCH`.
    pub fn admit(&mut self, arguments: Arguments) -> Result {
        self.size = self.size.plus(arguments.size())?;
        Ok(())
    }

    pub fn watch(&mut self, keys: Vec<Blob>, since: Timestamp) {
        let step = |key| Step { key, op: Op::Watch { since }, position: 0, answered: false };
        self.plan.flat.extend(keys.into_iter().map(step));
    }

    pub fn identify(&mut self, id: Blob) -> Result {
        if !self.open || !self.reply_formats.is_empty() {
            return Err("ERR TXID must be the first command after MULTI".into());
        }
        self.id = Some(id);
        self.reply_formats.reserve(FIRST_COMMANDS);
        self.reply_formats.push(ReplyFormat::Ok);
        self.fingerprint.add("multi");
        Ok(())
    }

    /// Compiles a command into the block. `normalize` gives its arguments as they are fingerprinted.
    pub fn queue<'a, Words: Iterator<Item = &'a [u8]>>(
        &mut self,
        name: &str,
        compile: Compile,
        arguments: Arguments,
        normalize: impl FnOnce() -> Words,
    ) -> Result {
        if self.reply_formats.len() == MAX_BLOCK_COMMANDS {
            return Err(Limit::Commands.into());
        }
        self.admit(arguments)?;
        // Most blocks fit in this, and would otherwise be moved at each of their first few steps.
        if self.plan.flat.is_empty() {
            self.plan.flat.reserve(FIRST_STEP_BYTES);
            self.reply_formats.reserve(FIRST_COMMANDS.saturating_sub(self.reply_formats.len()));
        }
        self.plan.position = BLOCK_POSITIONS + self.reply_formats.len() as u32 + 1;
        let (length, summary) = (self.plan.flat.as_bytes().len(), self.plan.flat.summary());
        match compile(arguments, &mut self.plan) {
            Err(Error::Deferred) => {
                self.plan.flat.rewind(length, summary);
                if let Some(namespace) = published_in(name) {
                    self.channels.push(topic(namespace, &arguments[0])?);
                }
                self.defer(compile, arguments);
            }
            reply_format => self.reply_formats.push(reply_format?),
        }
        self.has_script |= is_scripting(name);
        self.has_time |= name == "time";
        if self.id.is_some() && name.starts_with("eval") {
            self.fingerprint.add(name.replace("sha", ""));
            self.fingerprint.add((arguments.len() as u64).to_le_bytes());
            self.fingerprint.add(identity(&arguments[0], name.contains("sha")));
            arguments.skip(1).iter().for_each(|argument| self.fingerprint.add(argument));
        } else if self.id.is_some() {
            self.fingerprint.add(name);
            // Without the count, an argument could pass for the name of the next command.
            self.fingerprint.add((arguments.len() as u64).to_le_bytes());
            normalize().for_each(|argument| self.fingerprint.add(argument));
        }
        Ok(())
    }

    /// A key that it writes, if its anchor can tell it the time. That is so if it asks nothing else first, counts
    /// no lifetime from the time, and shares no key with transactions that another anchor orders.
    pub fn key_for_time(&self) -> Option<Blob> {
        // mutant: timed_block_with_lifetime
        (self.has_time && self.deferred.len() == 1 && !self.plan.has_lifetime).then_some(())?;
        let steps = self.plan.flat.to_vec();
        let key = &steps.iter().find(|step| step.op.writes())?.key;
        let names = steps.iter().map(|step| &step.key).chain(&self.id);
        let is_spread = names.map(|it| Slot::of(it)).any(|slot| slot != Slot::of(key));
        let needs_session = |op: &Op| {
            // mutant: timed_block_with_members
            let is_shared = is_spread && (op.field().is_some() || op.footprint().is_some());
            is_shared || matches!(op, Op::Keyspace(_))
        };
        (!steps.iter().any(|step| needs_session(&step.op))).then(|| key.clone())
    }

    /// Drops all that an open block holds. Its `EXEC` will be answered `OVERLOADED`.
    pub fn shed(&mut self) {
        *self = Block { open: true, lacked_memory: true, ..Block::default() };
    }

    pub fn defer(&mut self, compile: Compile, arguments: Arguments) {
        self.reply_formats.push(ReplyFormat::Ok);
        let (number, place) = (self.reply_formats.len(), self.plan.flat.len());
        self.deferred_words += arguments.len();
        self.deferred.push(Deferred { number, place, compile, arguments: arguments.keep() });
    }

    pub fn idempotency_key(&self, reply_formats: &[ReplyFormat]) -> Option<IdempotencyKey> {
        if let Some(txn) = &self.txn {
            return Some((**txn).clone());
        }
        let (id, fingerprint) = (self.id.clone()?, self.fingerprint.0);
        Some(IdempotencyKey { id, fingerprint, memo: Blob::new(&codec::encode(reply_formats)) })
    }

    /// The block, now that all of its steps and reply formats are known.
    pub fn conclude(&self, steps: Steps, reply_formats: Vec<ReplyFormat>) -> Exec {
        let abort = |idempotency_key, reason| Request::Abort {
            idempotency_key,
            fault: StepError { reason, position: 0 },
        };
        let request = match self.idempotency_key(&reply_formats) {
            // Only the receipt can say whether an earlier copy committed, so even these must ask.
            Some(idempotency_key) if self.watch_failed => abort(idempotency_key, Reason::Watch),
            Some(idempotency_key) if idempotency_key.memo.len() > MAX_RECEIPT_BYTES => {
                abort(idempotency_key, Reason::TooLarge)
            }
            None if self.watch_failed => return Exec::WatchFailed,
            None if steps.is_empty() => return Exec::Trivial(reply_formats),
            None if !steps.has(Traits::WRITES | Traits::WATCH | Traits::SCRIPT) => {
                Request::Read(steps)
            }
            idempotency_key => Request::Write { steps, idempotency_key },
        };
        Exec::Ask(request, reply_formats)
    }

    /// A short command, or one with short words, keeps many times the bytes that were sent.
    #[inline]
    pub fn memory(&self) -> usize {
        let commands = self.reply_formats.capacity() * size_of::<ReplyFormat>()
            + self.deferred.capacity() * size_of::<Deferred>()
            + self.deferred_words * size_of::<Range<usize>>();
        self.size.bytes + self.plan.memory() + commands
    }
}
