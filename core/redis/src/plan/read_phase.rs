//! The read phase: what a command may ask before it can say what its steps are. That is the time, a
//! random number, the values of keys, or which keys there are.
//!
//! A command is a plain function from its arguments to steps. When it asks something that is not
//! yet known it fails with [`Error::Deferred`]; its
//! [read-modify-write](crate::client::read_modify_write) finds the answer, and runs the function
//! again from the start. Most commands ask nothing, and pay nothing for this.

use tallyport_model::{
    Blob,
    request::{Answer, Request},
    step::Output,
};

use super::{publications::Publications, scripts::Scripts, seed::Seed};
use crate::{
    api::Moment,
    error::{Error, Result},
};

pub struct ReadPhase {
    moment: Moment,
    pub seed: Seed,
    /// Whether a command or a script has been told the time by `TIME`.
    pub has_told_time: bool,
    is_in_block: bool,
    /// Whether each `SPOP` draws its members by a read, and then removes exactly those. A trial read
    /// sets this when it meets one that has not, and the block is then compiled again.
    pub draws_first: bool,
    /// Missing for a command that a script has called.
    pub scripts: Option<Box<Scripts>>,
    /// For a command that a script has called, the keys that may be written before its own steps.
    pub written_earlier: Vec<Blob>,
    pub publications: Publications,
    pub refuses_listings: bool,
    /// What the current command has been told, and how much of that it has asked for on this run.
    answers: Vec<Answer>,
    asked: usize,
    /// About the memory of those answers.
    answer_bytes: usize,
    question: Option<Request>,
    /// The bytes of the steps that were worked out, by earlier commands and by this one.
    spent: (usize, usize),
}

impl ReadPhase {
    pub fn new(moment: Moment, seed: Seed, is_in_block: bool, draws_first: bool) -> ReadPhase {
        ReadPhase {
            moment,
            seed,
            has_told_time: false,
            is_in_block,
            draws_first,
            scripts: None,
            written_earlier: Vec::new(),
            publications: Publications::default(),
            refuses_listings: false,
            answers: Vec::new(),
            asked: 0,
            answer_bytes: 0,
            question: None,
            spent: (0, 0),
        }
    }

    /// What the command that has just failed wants to know, if that is why it failed.
    pub fn take_question(&mut self) -> Option<Request> {
        self.question.take()
    }

    pub fn moment(&self) -> Moment {
        self.moment
    }

    pub fn is_in_block(&self) -> bool {
        self.is_in_block
    }

    /// Adds to the bytes of the steps that have been worked out, and returns the block's total.
    pub fn spend(&mut self, bytes: usize) -> usize {
        self.spent.1 += bytes;
        self.spent.0 + self.spent.1
    }

    /// About the memory of what has been read: the answers, and the steps' names and values.
    pub fn memory(&self) -> usize {
        let scripts = self.scripts.as_ref().map_or(0, |it| it.memory());
        self.answer_bytes + self.spent.0 + self.spent.1 + scripts + self.publications.memory()
    }

    /// The answer to the command's next question. If there is none yet, the question is kept.
    pub fn ask(&mut self, question: impl FnOnce() -> Request) -> Result<Answer> {
        self.asked += 1;
        let answer = self.answers.get(self.asked - 1).cloned();
        if answer.is_none() {
            self.question = Some(question());
        }
        answer.ok_or(Error::Deferred)
    }

    /// Keeps a question whose answer is not for [`ReadPhase::tell`].
    pub fn put_question(&mut self, question: Request) {
        self.question = Some(question);
    }

    /// The command is about to run again.
    pub fn rewind(&mut self) {
        (self.asked, self.spent.1) = (0, 0);
    }

    pub fn tell(&mut self, mut answer: Answer) {
        // It is given again on each run of its command.
        answer.share();
        self.answer_bytes += match &answer {
            Answer::Snapshot { outputs, .. } => {
                outputs.len() * size_of::<Output>() + outputs.size()
            }
            Answer::KeyScan(scan) => {
                scan.names.iter().map(|name| size_of_val(name) + name.heap_bytes()).sum()
            }
            _ => 0,
        };
        self.answers.push(answer);
        self.rewind();
    }

    pub fn next_command(&mut self) {
        self.answers.clear();
        self.answer_bytes = 0;
        (self.asked, self.spent) = (0, (self.spent.0 + self.spent.1, 0));
    }
}
