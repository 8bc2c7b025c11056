//! What a command may ask before it can say what its steps are: the time, a random number, the
//! values of keys, or which keys there are.
//!
//! A command is a plain function from its arguments to steps. When it asks something that is not
//! yet known it fails with [`DEFERRED`]; its [errand](crate::client::read_modify_write) finds the answer, and runs the
//! function again from the start. Most commands ask nothing, and pay nothing for this.

use std::borrow::Cow;

use tallyport_model::{
    Blob, HashSet,
    request::{Answer, Request},
    step::{Op, Output, Reason, Step, UnixMillis},
    survey::{Scope, Survey},
};

use crate::{
    Moment,
    error::{Error, Limit, Result},
    limits::{MAX_ARGUMENTS, MAX_REQUEST_BYTES},
    plan::Plan,
    reply::{self, Shape},
};

/// Never sent to a client.
pub const DEFERRED: Error = Error(Cow::Borrowed("the command must wait for an answer"));

pub struct Inquiry {
    moment: Moment,
    is_in_block: bool,
    /// What the current command has been told, and how much of that it has asked for on this run.
    answers: Vec<Answer>,
    asked: usize,
    question: Option<Request>,
    /// The bytes of the steps that were worked out, by earlier commands and by this one.
    spent: (usize, usize),
}

impl Inquiry {
    pub fn new(moment: Moment, is_in_block: bool) -> Inquiry {
        Inquiry {
            moment,
            is_in_block,
            answers: Vec::new(),
            asked: 0,
            question: None,
            spent: (0, 0),
        }
    }

    /// What the command that has just failed wants to know, if that is why it failed.
    pub fn take_question(&mut self) -> Option<Request> {
        self.question.take()
    }

    pub fn tell(&mut self, answer: Answer) {
        self.answers.push(answer);
        (self.asked, self.spent.1) = (0, 0);
    }

    pub fn next_command(&mut self) {
        self.answers.clear();
        (self.asked, self.spent) = (0, (self.spent.0 + self.spent.1, 0));
    }
}

impl Plan {
    /// The same for all the commands of a block.
    pub fn moment(&self) -> Result<Moment> {
        Ok(self.inquiry.as_ref().ok_or(DEFERRED)?.moment)
    }

    pub fn is_in_block(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.is_in_block)
    }

    pub fn now(&self) -> Result<UnixMillis> {
        Ok((self.moment()?.wall.0 / 1_000_000) as UnixMillis)
    }

    /// The same on every run of one command. It is not fit for secrets.
    pub fn seed(&self) -> Result<u64> {
        let Moment { now, wall, serial } = self.moment()?;
        let words = [now.0, wall.0, serial, self.position.into()].map(u64::to_le_bytes);
        Ok(xxhash_rust::xxh3::xxh3_64(words.as_flattened()))
    }

    /// Reads keys as the steps so far would leave them, and makes the whole request depend on their
    /// not changing meanwhile. A read of the wrong type also makes it fail.
    pub fn consult(&mut self, reads: Vec<(&[u8], Op)>) -> Result<Vec<Output>> {
        let mut asking = Plan::default();
        reads.into_iter().try_for_each(|(key, op)| asking.ask(key, op))?;
        let reads = asking.steps;
        let keys: HashSet<_> = reads.iter().map(|step| &step.key).collect();
        let answer = self.inquire(|earlier| {
            let earlier =
                earlier.iter().filter(|step| step.op.writes() && keys.contains(&step.key));
            let rehearsed = earlier.map(|step| Step { answered: false, ..step.clone() });
            Request::Read(rehearsed.chain(reads.iter().cloned()).collect())
        })?;
        let Answer::Snapshot { at, outputs } = answer else { panic!("a read got {answer:?}") };
        for same in reads.chunk_by(|a, b| a.key == b.key) {
            self.apply(&same[0].key, Op::Unchanged { since: at })?;
        }
        for (read, output) in reads.iter().zip(&outputs) {
            match output {
                Output::Failed(Reason::TooLarge) => return Err(Shape::Ok.error(Reason::TooLarge)),
                Output::Failed(_) => self.apply(&read.key, read.op.clone())?,
                _ => {}
            }
        }
        Ok(outputs)
    }

    /// Reads one snapshot, for a command outside any block. Nothing depends on it afterwards, and a
    /// read that fails is the command's error.
    pub fn read<'a>(
        &mut self,
        reads: impl IntoIterator<Item = (&'a [u8], Op)>,
    ) -> Result<Vec<Output>> {
        let mut asking = Plan::default();
        reads.into_iter().try_for_each(|(key, op)| asking.ask(key, op))?;
        let answer = self.inquire(|_| Request::Read(asking.steps))?;
        let Answer::Snapshot { outputs, .. } = answer else { panic!("a read got {answer:?}") };
        match reply::failure(&outputs) {
            Some(reason) => Err(Shape::Ok.error(reason)),
            None => Ok(outputs),
        }
    }

    /// How many of these keys exist before any of the steps so far. Nothing depends on it.
    pub fn count_stored(&mut self, keys: &[Blob]) -> Result<u64> {
        let mut asking = Plan::default();
        keys.iter().try_for_each(|key| asking.ask(key, Op::Exists { field: None }))?;
        if keys.is_empty() {
            return Ok(0);
        }
        let answer = self.inquire(|_| Request::Read(asking.steps))?;
        let Answer::Snapshot { outputs, .. } = answer else { panic!("a read got {answer:?}") };
        Ok(reply::ones(&outputs) as u64)
    }

    pub fn survey(&mut self, scope: Scope) -> Result<Survey> {
        match self.inquire(|_| Request::Survey(scope))? {
            Answer::Survey(survey) => Ok(survey),
            answer => panic!("a survey got {answer:?}"),
        }
    }

    /// The keys that the steps so far may write, in order.
    pub fn written_keys(&self) -> Vec<Blob> {
        let writes = self.steps.iter().filter(|step| step.op.writes());
        let mut keys: Vec<_> = writes.map(|step| step.key.clone()).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Holds steps that are about to be worked out to the limits of a request that is sent whole.
    pub fn afford(&mut self, steps: usize, bytes: usize) -> Result {
        let spent = &mut self.inquiry.as_mut().ok_or(DEFERRED)?.spent;
        spent.1 += bytes;
        if spent.0 + spent.1 > MAX_REQUEST_BYTES {
            Err(Limit::Request.into())
        } else if self.steps.len() + steps > MAX_ARGUMENTS {
            Err(Limit::Arguments.into())
        } else {
            Ok(())
        }
    }

    fn inquire(&mut self, question: impl FnOnce(&[Step]) -> Request) -> Result<Answer> {
        let inquiry = self.inquiry.as_mut().ok_or(DEFERRED)?;
        inquiry.asked += 1;
        inquiry.answers.get(inquiry.asked - 1).cloned().ok_or_else(|| {
            inquiry.question = Some(question(&self.steps));
            DEFERRED
        })
    }
}
