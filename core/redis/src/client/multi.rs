//! What a connection gathers for its next `EXEC`: watches, and the commands queued since `MULTI`.
//!
//! Commands are compiled as they are queued, so a malformed one is refused at once and spoils the
//! block before its ID is used. One that must ask something first is only checked then, and is
//! compiled by an errand after `EXEC`.

use tallyport_model::{
    Blob, Timestamp, codec,
    request::{Label, MAX_RECEIPT_BYTES, Request},
    step::{Fault, Op, Reason, Step},
};

use crate::{
    commands::Command,
    error::{Limit, Result},
    limits::MAX_CLAUSES,
    plan::read_phase::DEFERRED,
    plan::{Compile, Fingerprint, Plan},
    reply::Shape,
    reply::outcome::BLOCK_POSITIONS,
    resp::{Arguments, KeptArguments, Size},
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
    /// The watches, and then the commands.
    pub plan: Plan,
    pub shapes: Vec<Shape>,
    pub deferred: Vec<Deferred>,
    id: Option<Blob>,
    /// Of the commands alone: a client that reconnects to resend a block has lost its watches.
    fingerprint: Fingerprint,
    size: Size,
}

/// A command whose steps and shape are not yet known.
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
    Ask(Request, Vec<Shape>),
    /// No command touches a key, and nothing need be remembered.
    Trivial(Vec<Shape>),
    WatchFailed,
}

impl Block {
    /// For the errand of a command outside `MULTI`.
    pub fn of_one(compile: Compile, arguments: Arguments) -> Block {
        let mut lone = Block::default();
        lone.defer(compile, arguments);
        lone
    }

    /// Makes room for a command, or for the keys of a `WATCH`.
    pub fn admit(&mut self, arguments: Arguments) -> Result {
        self.size = self.size.plus(arguments.size())?;
        Ok(())
    }

    pub fn watch(&mut self, keys: Vec<Blob>, since: Timestamp) {
        let step = |key| Step { key, op: Op::Watch { since }, position: 0, answered: false };
        self.plan.steps.extend(keys.into_iter().map(step));
    }

    pub fn identify(&mut self, id: Blob) -> Result {
        if !self.open || !self.shapes.is_empty() {
            return Err("ERR TXID must be the first command after MULTI".into());
        }
        self.id = Some(id);
        self.shapes.push(Shape::Ok);
        self.fingerprint.add("multi");
        Ok(())
    }

    pub fn queue(&mut self, command: &Command, compile: Compile, arguments: Arguments) -> Result {
        if self.shapes.len() == MAX_CLAUSES {
            return Err(Limit::Commands.into());
        }
        self.admit(arguments)?;
        self.plan.position = BLOCK_POSITIONS + self.shapes.len() as u32 + 1;
        let place = self.plan.steps.len();
        match compile(arguments, &mut self.plan) {
            Err(error) if error == DEFERRED => {
                self.plan.steps.truncate(place);
                self.defer(compile, arguments);
            }
            shape => self.shapes.push(shape?),
        }
        if self.id.is_some() {
            self.fingerprint.add(command.name);
            // Without the count, an argument could pass for the name of the next command.
            self.fingerprint.add((arguments.len() as u64).to_le_bytes());
            command.normalize(arguments).for_each(|argument| self.fingerprint.add(argument));
        }
        Ok(())
    }

    pub fn defer(&mut self, compile: Compile, arguments: Arguments) {
        self.shapes.push(Shape::Ok);
        let (number, place) = (self.shapes.len(), self.plan.steps.len());
        self.deferred.push(Deferred { number, place, compile, arguments: arguments.keep() });
    }

    pub fn label(&self, shapes: &[Shape]) -> Option<Label> {
        let (id, fingerprint) = (self.id.clone()?, self.fingerprint.0);
        Some(Label { id, fingerprint, memo: Blob::new(&codec::encode(shapes)) })
    }

    /// The block, now that all of its steps and shapes are known.
    pub fn conclude(&self, steps: Vec<Step>, shapes: Vec<Shape>) -> Exec {
        let abort = |label, reason| Request::Abort { label, fault: Fault { reason, position: 0 } };
        let only_reads = |step: &Step| {
            !step.op.writes() && !matches!(step.op, Op::Watch { .. } | Op::Unchanged { .. })
        };
        let request = match self.label(&shapes) {
            // Only the receipt can say whether an earlier copy committed, so even these must ask.
            Some(label) if self.watch_failed => abort(label, Reason::Watch),
            Some(label) if label.memo.len() > MAX_RECEIPT_BYTES => abort(label, Reason::TooLarge),
            None if self.watch_failed => return Exec::WatchFailed,
            None if steps.is_empty() => return Exec::Trivial(shapes),
            None if steps.iter().all(only_reads) => Request::Read(steps),
            label => Request::Write { steps, label },
        };
        Exec::Ask(request, shapes)
    }

    pub fn memory(&self) -> usize {
        self.size.bytes + self.plan.memory()
    }
}
