//! The last request of scripts that write nothing and have no ID, as a snapshot read.
//!
//! As a transaction it would wait for locks, and so for the intents of a dead coordinator. The checks
//! that a shard would make of it are made here instead.

use tallyport_model::{
    request::{Answer, Outcome, Request},
    step::{Op, Output, Reason, Step, StepError, Traits},
};

/// What each output of the read is for.
pub struct CheckedRead(Vec<Role>);

enum Role {
    Reply,
    /// A script has seen this.
    Expected(Output),
    /// It only has to succeed, or else the command at this position fails.
    Condition(u32),
}

impl CheckedRead {
    /// Turns a transaction into a read, if it can be one.
    pub fn replace(request: &mut Request) -> Option<CheckedRead> {
        let Request::Write { steps, idempotency_key: None } = request else { return None };
        if steps.has(Traits::WRITES) {
            return None;
        }
        let steps = steps.to_vec();
        let needs_commit =
            |step: &Step| matches!(step.op, Op::Watch { .. } | Op::Script(_)) && !step.validates();
        if steps.iter().any(needs_commit) {
            return None;
        }
        let (mut reads, mut roles) = (Vec::new(), Vec::new());
        for step in steps {
            if let Some(output) = step.expected_output() {
                *roles.last_mut().expect("a check follows its step") =
                    Role::Expected(output.clone());
            } else {
                roles.push(if step.answered {
                    Role::Reply
                } else {
                    Role::Condition(step.position)
                });
                reads.push(Step { answered: true, ..step });
            }
        }
        *request = Request::Read(reads.into());
        Some(CheckedRead(roles))
    }

    /// What the transaction would have been answered.
    pub fn check(self, answer: Answer) -> Answer {
        let Answer::Snapshot { at, outputs } = answer else { return answer };
        let (mut replies, mut fault) = (Vec::new(), None);
        for (role, output) in self.0.into_iter().zip(outputs.to_vec()) {
            match (role, output) {
                (_, Output::Failed(Reason::Outdated)) => return Answer::Outdated,
                (Role::Reply, output) => replies.push(output),
                (Role::Condition(position), Output::Failed(reason)) => {
                    fault.get_or_insert(StepError { reason, position });
                }
                (_, Output::Failed(reason @ Reason::TooLarge)) => {
                    fault.get_or_insert(StepError { reason, position: 0 });
                }
                (Role::Expected(seen), output) if seen != output => return Answer::Outdated,
                _ => {}
            }
        }
        fault.map_or(Answer::Snapshot { at, outputs: replies.into() }, |it| {
            Answer::Final(Outcome::Aborted(it))
        })
    }
}
