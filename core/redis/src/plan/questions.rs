//! The questions that a command may put to its [read phase](super::read_phase).

use tallyport_model::{
    Blob, HashSet, Timestamp,
    key_scan::{KeyScan, Scope},
    request::{Answer, Request},
    step::{Op, Output, Reason, Step, UnixMillis, WriteOp},
};

use super::{
    Plan,
    scripts::{Purpose, Scripts},
};
use crate::{
    api::Moment,
    error::{Error, Limit, NO_AGREED_TIME, Result},
    limits::{MAX_ARGUMENTS, MAX_REQUEST_BYTES},
    reply::{self, ReplyFormat},
};

impl Plan {
    /// The same for all the commands of a block.
    pub fn moment(&self) -> Result<Moment> {
        Ok(self.read_phase.as_ref().ok_or(Error::Deferred)?.moment())
    }

    pub fn is_in_block(&self) -> bool {
        self.read_phase.as_ref().is_some_and(|read_phase| read_phase.is_in_block())
    }

    /// See [`ReadPhase::draws_first`](super::ReadPhase::draws_first).
    pub fn draws_first(&self) -> bool {
        self.read_phase.as_ref().is_some_and(|read_phase| read_phase.draws_first)
    }

    /// The earliest and the latest that the wall time can be.
    pub fn now(&self) -> Result<[UnixMillis; 2]> {
        Ok(self.moment()?.agreed.ok_or(NO_AGREED_TIME)?)
    }

    /// What `TIME` answers. A block or a script may act on it, so there it must be the agreed time, and
    /// is [kept in order](crate::client::time_order).
    pub fn tell_time(&mut self) -> Result<Timestamp> {
        if self.is_in_block() {
            if !self.moment()?.can_tell_time() {
                return Err(NO_AGREED_TIME.into());
            }
            // A leader would tell the block's scripts another time.
            if self.scripts().is_ok() {
                self.run_scripts_here()?;
            }
            self.read_phase.iter_mut().for_each(|it| it.has_told_time = true);
        }
        Ok(self.moment()?.wall)
    }

    /// The same on every run of one command. It is not fit for secrets.
    pub fn seed(&self) -> Result<u64> {
        Ok(self.read_phase.as_ref().ok_or(Error::Deferred)?.seed.nth(self.position.into()).0)
    }

    /// Reads keys as the steps so far would leave them, and makes the whole request depend on their
    /// not changing meanwhile. A read of the wrong type also makes it fail.
    pub fn consult(&mut self, reads: Vec<(&[u8], Op)>) -> Result<Vec<Output>> {
        let mut asking = Plan::default();
        reads.into_iter().try_for_each(|(key, op)| asking.ask(key, op))?;
        let reads = asking.flat.to_vec();
        let rehearsal = self.rehearsal(&reads)?;
        let answer = self.run_read_phase(|| rehearsal)?;
        let Answer::Snapshot { at, outputs } = answer else { panic!("a read got {answer:?}") };
        let outputs = outputs.to_vec();
        for same in reads.chunk_by(|a, b| a.key == b.key) {
            self.apply(&same[0].key, Op::Unchanged { since: at })?;
        }
        for (read, output) in reads.iter().zip(&outputs) {
            match output {
                Output::Failed(Reason::TooLarge) => {
                    return Err(ReplyFormat::Ok.error(Reason::TooLarge));
                }
                Output::Failed(_) => self.apply(&read.key, read.op.clone())?,
                _ => {}
            }
        }
        Ok(outputs)
    }

    /// The request for these reads, after those of the steps so far that they depend on.
    pub fn rehearsal(&mut self, reads: &[Step]) -> Result<Request> {
        let keys: HashSet<_> = reads.iter().map(|step| &step.key).collect();
        // A trial read makes a draw of its own, and nothing may rest on the transaction's being the same.
        let pops = |op: &Op| matches!(op, Op::WriteOp { edit, .. } if matches!(**edit, WriteOp::Draw { .. }));
        if let Some(read_phase) = &mut self.read_phase
            // mutant: pop_draws_first
            && self.steps.iter().any(|step| pops(&step.op) && keys.contains(&step.key))
        {
            read_phase.draws_first = true;
            return Err(Error::Deferred);
        }
        let earlier = &self.steps;
        // A flush deletes keys that no step names.
        let flush = earlier.iter().rposition(|it| it.op.writes() && is_on_all_keys(it));
        let delete = |read: &Step| Step { op: Op::Delete { field: None }, ..read.clone() };
        let flushed = reads.iter().filter(|_| flush.is_some()).map(delete);
        let (through_flush, earlier) = earlier.split_at(flush.map_or(0, |last| last + 1));
        let sees_all = reads.iter().any(is_on_all_keys);
        let is_seen_deletion = |step: &&Step| sees_all && step.op == Op::Delete { field: None };
        let flushed = flushed.chain(through_flush.iter().filter(is_seen_deletion).cloned());
        let earlier = earlier
            .iter()
            .filter(|step| step.op.writes() && (sees_all || keys.contains(&step.key)));
        let replayed = flushed.chain(earlier.cloned()).map(|it| Step { answered: false, ..it });
        Ok(Request::Read(replayed.chain(reads.iter().cloned()).collect()))
    }

    /// Reads one snapshot, for a command outside any block. Nothing depends on it afterwards, and a
    /// read that fails is the command's error.
    pub fn read<'a>(
        &mut self,
        reads: impl IntoIterator<Item = (&'a [u8], Op)>,
    ) -> Result<Vec<Output>> {
        let mut asking = Plan::default();
        reads.into_iter().try_for_each(|(key, op)| asking.ask(key, op))?;
        let answer = self.run_read_phase(|| Request::Read(asking.flat))?;
        let Answer::Snapshot { outputs, .. } = answer else { panic!("a read got {answer:?}") };
        match reply::failure_among(outputs.view()) {
            Some(reason) => Err(ReplyFormat::Ok.error(reason)),
            None => Ok(outputs.to_vec()),
        }
    }

    pub fn key_scan(&mut self, scope: Scope) -> Result<KeyScan> {
        match self.run_read_phase(|| Request::KeyScan(scope))? {
            Answer::KeyScan(key_scan) => Ok(key_scan),
            answer => panic!("a key scan got {answer:?}"),
        }
    }

    /// The keys that the steps so far may write, in order.
    pub fn written_keys(&self) -> Vec<Blob> {
        let writes = self.steps.iter().filter(|step| step.op.writes() && !is_on_all_keys(step));
        let mut keys: Vec<_> = writes.map(|step| step.key.clone()).collect();
        keys.extend(self.read_phase.iter().flat_map(|it| &it.written_earlier).cloned());
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Holds steps that are about to be worked out to the limits of a request that is sent whole.
    pub fn afford(&mut self, steps: usize, bytes: usize) -> Result {
        if self.read_phase.as_mut().ok_or(Error::Deferred)?.spend(bytes) > MAX_REQUEST_BYTES {
            Err(Limit::Request.into())
        } else if self.steps.len() + steps > MAX_ARGUMENTS {
            Err(Limit::Arguments.into())
        } else {
            // Doubling could take nearly twice the memory of the most steps that are allowed.
            let (len, capacity) = (self.steps.len(), self.steps.capacity());
            if len + steps > capacity {
                self.steps.reserve_exact((2 * capacity).clamp(len + steps, MAX_ARGUMENTS) - len);
            }
            Ok(())
        }
    }

    fn run_read_phase(&mut self, question: impl FnOnce() -> Request) -> Result<Answer> {
        if self.has_unexpanded_script() {
            self.run_scripts_here()?;
        }
        self.read_phase.as_mut().ok_or(Error::Deferred)?.ask(question)
    }

    pub fn scripts(&mut self) -> Result<&mut Scripts> {
        self.read_phase.as_mut().and_then(|it| it.scripts.as_deref_mut()).ok_or(Error::Deferred)
    }

    /// Whether a script has been left to its leader, so that nobody here knows what it writes.
    pub fn has_unexpanded_script(&self) -> bool {
        self.steps.iter().any(|step| step.script().is_some())
    }

    /// From now on scripts run in the session. If an earlier one has not, the block is compiled again.
    pub fn run_scripts_here(&mut self) -> Result {
        let is_new = !std::mem::replace(&mut self.scripts()?.run_here, true);
        if is_new && self.has_unexpanded_script() { Err(Error::Deferred) } else { Ok(()) }
    }

    /// Defers the command until this request has been answered.
    pub fn ask_for_script(&mut self, request: Request, purpose: Purpose) -> Error {
        if let Some(read_phase) = &mut self.read_phase {
            read_phase.put_question(request);
            read_phase.scripts.as_mut().expect("only a client's command asks").purpose =
                Some(purpose);
        }
        Error::Deferred
    }
}

fn is_on_all_keys(step: &Step) -> bool {
    matches!(step.op, Op::Keyspace(_))
}
