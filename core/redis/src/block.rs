//! What a connection gathers for its next `EXEC`: watches, and the commands queued since `MULTI`.
//!
//! Commands are compiled as they are queued, so a malformed one is refused at once and spoils the
//! block before its ID is used.

use tallyport_model::{
    Blob, Timestamp, codec,
    request::{Label, MAX_RECEIPT_BYTES, Request},
    step::{Fault, Op, Reason, Step},
};

use crate::{
    commands::Compile,
    error::{Limit, Result},
    limits::MAX_CLAUSES,
    outcome::BLOCK_POSITIONS,
    plan::{Fingerprint, Plan},
    resp::{Arguments, Size},
    shape::Shape,
};

#[derive(Default)]
pub struct Block {
    /// `MULTI` has been seen.
    pub open: bool,
    /// A command was refused, so `EXEC` will be.
    pub spoiled: bool,
    /// A `WATCH` failed, so nobody can say that its keys are unchanged.
    pub watch_failed: bool,
    /// The watches, and then the commands.
    plan: Plan,
    shapes: Vec<Shape>,
    id: Option<Blob>,
    /// Of the commands alone: a client that reconnects to resend a block has lost its watches.
    fingerprint: Fingerprint,
    size: Size,
}

/// What `EXEC` comes to.
pub enum Exec {
    Ask(Request, Vec<Shape>),
    /// No command touches a key, and nothing need be remembered.
    Trivial(Vec<Shape>),
    WatchFailed,
}

impl Block {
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

    pub fn queue(&mut self, name: &str, compile: Compile, arguments: Arguments) -> Result {
        if self.shapes.len() == MAX_CLAUSES {
            return Err(Limit::Commands.into());
        }
        self.admit(arguments)?;
        self.plan.position = BLOCK_POSITIONS + self.shapes.len() as u32 + 1;
        self.shapes.push(compile(arguments, &mut self.plan)?);
        if self.id.is_some() {
            self.fingerprint.add(name);
            // Without the count, an argument could pass for the name of the next command.
            self.fingerprint.add((arguments.len() as u64).to_le_bytes());
            arguments.iter().for_each(|argument| self.fingerprint.add(argument));
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Exec> {
        if self.spoiled {
            return Err("EXECABORT Transaction discarded because of previous errors.".into());
        }
        let Block { plan: Plan { steps, .. }, shapes, .. } = self;
        let label = self.id.map(|id| Label {
            id,
            fingerprint: self.fingerprint.0,
            memo: Blob::new(&codec::encode(&shapes)),
        });
        let abort = |label, reason| Request::Abort { label, fault: Fault { reason, position: 0 } };
        let only_reads = |step: &Step| !step.op.writes() && !matches!(step.op, Op::Watch { .. });
        let request = match label {
            // Only the receipt can say whether an earlier copy committed, so even these must ask.
            Some(label) if self.watch_failed => abort(label, Reason::Watch),
            Some(label) if label.memo.len() > MAX_RECEIPT_BYTES => abort(label, Reason::TooLarge),
            None if self.watch_failed => return Ok(Exec::WatchFailed),
            None if steps.is_empty() => return Ok(Exec::Trivial(shapes)),
            None if steps.iter().all(only_reads) => Request::Read(steps),
            label => Request::Write { steps, label },
        };
        Ok(Exec::Ask(request, shapes))
    }

    pub fn memory(&self) -> usize {
        self.size.bytes + self.plan.steps.capacity() * size_of::<Step>()
    }
}
