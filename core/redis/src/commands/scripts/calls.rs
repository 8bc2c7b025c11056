//! Runs a script, and turns each command that it calls into steps. Leaders and sessions both use this.

mod read_ahead;
pub mod scan_ahead;

use std::collections::BTreeMap;

use tallyport_lua::{Call, Commands, Failure, Halt, Input, MAX_MEMORY_BYTES};
use tallyport_model::{
    Blob, Instant, Timestamp,
    key_scan::{KeyScan, Scope},
    pubsub::{Namespace, PubSubOp, Topic},
    request::{Answer, Request},
    step::{
        Expansion, Op, Output, Outputs, ReadOp, Reason, Script, ScriptEnd, ScriptOp, Step, TryStep,
        Writes, weigh,
    },
};

use self::read_ahead::ReadAhead;
use crate::{
    acl::Rights,
    api::Moment,
    client::multi::is_scripting,
    commands::{
        command::{Keys, Run},
        table::TABLE,
    },
    error::{Error, Limit, NO_AGREED_TIME, NO_ID, Result, is_listing_refusal},
    limits::{
        MAX_VALUE_BYTES,
        scripts_calls::{BYTES_PER_UNIT, WORK_PER_CALL, WORK_PER_STEP},
    },
    plan::{
        Compile, Plan,
        publications::{published_in, topic},
        read_phase::ReadPhase,
        seed::Seed,
    },
    reply::{self, ReplyFormat},
    resp::{Arguments, Protocol, Replies},
};

const READ_ONLY: &str = "ERR Write commands are not allowed from read-only scripts.";

/// The [`Evaluator`](tallyport_model::step::Evaluator) for a shard's leader. One that cannot tell the time
/// gives a time of zero.
pub fn evaluate_script(
    script: &Script,
    position: u32,
    work: &mut u64,
    try_step: &mut TryStep,
) -> Expansion {
    let (mut expansion, side_effects) =
        expand(script, position, work, try_step, Surroundings::default());
    // Only its session can tell the audit log.
    if let Some(denial) = side_effects.denial {
        expansion.end = forbidden(denial);
    }
    expansion
}

/// What a session can tell a script, and a leader cannot.
#[derive(Default)]
pub struct Surroundings<'a> {
    /// The scans of keys that have been made so far.
    pub key_scans: &'a [(Scope, KeyScan)],
    /// The keys that the earlier commands of its block may write.
    pub written_keys: &'a [Blob],
    /// The channels whose receivers have been counted. A leader has none, and cannot publish.
    pub receivers: Option<&'a BTreeMap<Topic, i64>>,
    /// Whether it must not [read ahead](read_ahead).
    pub forbids_guesses: bool,
    /// Whether a blind call has failed a commit. Those whose outputs are known are then checked like any
    /// other, so that a failure which comes back makes the script run again.
    pub checks_blind_calls: bool,
    /// A leader need not know, since it leaves every listing to the session.
    pub refuses_listings: bool,
    /// Whether its request has an ID, so that another copy may be under way.
    pub has_id: bool,
}

/// What a run has done besides its steps.
#[derive(Default)]
pub struct SideEffects {
    pub messages: Vec<PubSubOp>,
    pub has_told_time: bool,
    /// The latest error for want of a right.
    pub denial: Option<Error>,
    /// If it was given a guess, how many steps it had made by then.
    pub steps_before_guess: Option<usize>,
}

/// As [`evaluate_script`], for a leader or a session. A step whose output the script is waiting
/// for is left answered, and the caller must give each [`Op::Unchanged`] its timestamp.
pub fn expand(
    script: &Script,
    position: u32,
    work: &mut u64,
    try_step: &mut TryStep,
    surroundings: Surroundings,
) -> (Expansion, SideEffects) {
    let rights = Rights::of_script(script);
    let declared = script.keys.iter().map(|key| &**key);
    if let Some(Err(denial)) = rights.as_ref().map(|rights| rights.screen(declared)) {
        return (Expansion { steps: Vec::new(), end: forbidden(denial) }, SideEffects::default());
    }
    let (steps, end) = (Vec::with_capacity(32), None);
    let mut calls = Calls {
        script,
        position,
        try_step,
        surroundings,
        side_effects: SideEffects::default(),
        rights,
        read_ahead: ReadAhead::default(),
        steps,
        spare: Default::default(),
        end,
        has_replied: false,
        count: 0,
        work: 0,
    };
    let input = Input { keys: &script.keys, arguments: &script.arguments, seed: script.seed };
    let end = match tallyport_lua::run(&script.source, &input, work, &mut calls) {
        Ok(reply) => match reply.strip_prefix(b"-").filter(|_| script.is_in_block) {
            Some(error) => ScriptEnd::Error(tallyport_lua::error_text(error.trim_ascii_end()).as_str().into()),
            None => ScriptEnd::Reply(reply[..].into()),
        },
        // A node of version 1 may have loaded it. Its refusal must not become an ID's outcome.
        Err(Failure::Error { text, line: 0 }) if text.starts_with(tallyport_lua::COMPILE_ERROR) => {
            ScriptEnd::Forbidden(text)
        }
        Err(Failure::Error { text, line }) => {
            let sha = tallyport_lua::sha1_hex(&script.source);
            ScriptEnd::Error(format!("{text} script: {sha}, on @user_script:{line}.").as_str().into())
        }
        Err(Failure::Halt(Halt::Work)) => ScriptEnd::OutOfWork(
            "ERR script did too much work, and had no effect: the limit is about 50,000 turns of a \
             loop or 2,000 commands"
                .into(),
        ),
        Err(Failure::Halt(Halt::Memory)) => {
            let most = MAX_MEMORY_BYTES >> 20;
            let text = format!("ERR script used too much memory, and had no effect: the limit is {most} MiB");
            ScriptEnd::Error(text.as_str().into())
        }
        Err(Failure::Halt(Halt::Time)) => ScriptEnd::TooSlow,
        Err(Failure::Halt(Halt::Call)) => calls.end.take().expect("a call that ends the run says why"),
    };
    // Another copy may see something else, and commit. Only an outcome can then make the failure final.
    let must_be_outcome = calls.surroundings.has_id && calls.may_go_otherwise();
    let end = match (end, calls.side_effects.denial.clone()) {
        _ if calls.side_effects.steps_before_guess.is_some() => ScriptEnd::Waiting,
        // With the right it might have succeeded, even if it has caught the denial.
        (ScriptEnd::Error(_), Some(denial)) if script.is_in_block && !must_be_outcome => {
            forbidden(denial)
        }
        (end, _) => end,
    };
    (Expansion { steps: calls.steps, end }, calls.side_effects)
}

/// Whether the script that made these steps has waited for an output, or seen one.
pub fn has_looked(steps: &[Step]) -> bool {
    steps.iter().any(|step| step.answered || step.validates())
}

fn forbidden(denial: Error) -> ScriptEnd {
    ScriptEnd::Forbidden(denial.into_text().into_owned())
}

struct Calls<'a, 'b> {
    script: &'a Script,
    position: u32,
    try_step: &'a mut TryStep<'b>,
    surroundings: Surroundings<'a>,
    side_effects: SideEffects,
    rights: Option<Rights>,
    read_ahead: ReadAhead,
    steps: Vec<Step>,
    /// What the last call was compiled with, which is kept for its memory.
    spare: (Option<Box<ReadPhase>>, Vec<Step>),
    /// Set by a call that the script cannot go on from.
    end: Option<ScriptEnd>,
    /// Whether a call that is not blind has had any reply but a denial.
    has_replied: bool,
    count: u64,
    /// What the latest call has cost.
    work: usize,
}

impl Commands for Calls<'_, '_> {
    fn call(&mut self, call: Call) -> Option<(Vec<u8>, u64)> {
        (self.count, self.work) = (self.count + 1, WORK_PER_CALL);
        let mut replies = Replies::default();
        replies.protocol = if call.is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
        let name = &call.bytes[call.spans[0].clone()];
        let result = self.run(&call, &mut replies);
        self.has_replied |= !call.is_blind && !result.as_ref().is_err_and(Error::is_denial);
        match result {
            Ok(()) => self.read_ahead.note(self.count, name, replies.unsent()),
            Err(Error::Deferred)
                if self.end == Some(ScriptEnd::Waiting) && !self.surroundings.forbids_guesses =>
            {
                let guess = self.read_ahead.guess(self.count, name)?;
                self.side_effects.steps_before_guess.get_or_insert(self.steps.len());
                return Some((guess, self.work as u64));
            }
            Err(Error::Deferred) => return None,
            Err(error) if error.is_denial() => {
                replies.error(self.side_effects.denial.insert(error).clone());
            }
            Err(error) => replies.error(error),
        }
        Some((replies.take_unsent(), self.work as u64))
    }
}

impl Calls<'_, '_> {
    /// Whether the run that has just ended rests on more than its request and its rights. Even a blind
    /// call may read before it knows what to write.
    fn may_go_otherwise(&self) -> bool {
        self.has_replied
            || has_looked(&self.steps)
            || tallyport_lua::rests_on_chance(&self.script.source)
    }

    /// [`Error::Deferred`] means that the run has [ended](Calls::end).
    fn run(&mut self, call: &Call, replies: &mut Replies) -> Result {
        let words = Arguments::new(call.bytes, call.spans);
        let (compile, keys) = self.resolve(words)?;
        if keys == Keys::None
            && let Some(namespace) = TABLE.find(&words[0]).and_then(|(_, it)| published_in(it.name))
        {
            replies.integer(self.publish(namespace, words.skip(1), call.is_blind)?);
            return Ok(());
        }
        let (reply_format, steps) = self.compile(compile, keys, words.skip(1))?;
        // Only a commit checks a blind call, and a script that writes nothing has none.
        let is_write = steps.iter().any(|step| step.op.writes());
        // mutant: unfinished_script_never_commits
        let is_blind = call.is_blind && is_write;
        let outputs = match self.take(steps, is_blind, |reason| Some(reply_format.error(reason))) {
            Err(Error::Deferred) if let Some(guess) = self.guess_page(&reply_format) => guess,
            taken => match taken? {
                Some(outputs) => outputs,
                None => return Ok(()),
            },
        };
        if let (ReplyFormat::Lcs(_), [a, b]) = (&reply_format, &outputs[..]) {
            self.work += a.size() * b.size() / 2;
        }
        if self.work as u64 <= call.work_left {
            reply_format.reply(Outputs::from(outputs).view(), replies);
        }
        Ok(())
    }

    fn guess_page(&mut self, reply_format: &ReplyFormat) -> Option<Vec<Output>> {
        if self.end != Some(ScriptEnd::Waiting) || self.surroundings.forbids_guesses {
            return None;
        }
        let outputs = scan_ahead::guess_outputs(reply_format, self.surroundings.key_scans)?;
        self.side_effects.steps_before_guess.get_or_insert(self.steps.len());
        Some(outputs)
    }

    /// Keeps a message for after the commit, and returns the count of its receivers.
    fn publish(
        &mut self,
        namespace: Namespace,
        arguments: Arguments,
        is_blind: bool,
    ) -> Result<i64> {
        if self.script.writes == Writes::ReadOnly {
            return Err(READ_ONLY.into());
        }
        let channel = topic(namespace, &arguments[0])?;
        let message = PubSubOp::Publish(channel.clone(), arguments[1].into());
        self.rights.iter().try_for_each(|rights| rights.may_do(&message))?;
        let count = self
            .surroundings
            .receivers
            .and_then(|it| it.get(&channel).copied().or(is_blind.then_some(0)));
        let count = count.ok_or_else(|| self.stop(ScriptEnd::Publishes(channel)))?;
        self.work += WORK_PER_STEP + message.size() / BYTES_PER_UNIT;
        self.side_effects.messages.push(message);
        Ok(count)
    }

    fn stop(&mut self, end: ScriptEnd) -> Error {
        self.end = Some(end);
        Error::Deferred
    }

    /// The command that these words name, if this script may call it.
    fn resolve(&self, words: Arguments) -> Result<(Compile, Keys)> {
        TABLE.find(&words[0]).ok_or("ERR Unknown Redis command called from script")?;
        let command = TABLE
            .resolve(words)
            .map_err(|_| "ERR Wrong number of args calling Redis command from script")?;
        if words.iter().any(|word| word.len() > MAX_VALUE_BYTES) {
            return Err(Limit::Value.into());
        }
        let is_allowed =
            !is_scripting(command.name) && !matches!(command.name, "flushall" | "flushdb");
        match (command.run, self.script.writes) {
            (Run::Read(compile) | Run::Constant(compile), _) if is_allowed => {
                Ok((compile, command.keys))
            }
            (Run::Write(compile), Writes::Allowed) if is_allowed => Ok((compile, command.keys)),
            (Run::Write(_), Writes::ReadOnly) => Err(READ_ONLY.into()),
            (Run::Write(_), Writes::NeedId) => Err(NO_ID.into()),
            _ => Err("ERR This Redis command is not allowed from script".into()),
        }
    }

    /// Compiles a command. Whatever it must read first counts as read by the script.
    fn compile(
        &mut self,
        compile: Compile,
        keys: Keys,
        arguments: Arguments,
    ) -> Result<(ReplyFormat, Vec<Step>)> {
        let Script { wall, agreed, seed, .. } = *self.script;
        let moment = Moment { now: Instant(0), wall, told: wall, agreed, serial: 0 };
        let fresh = || ReadPhase::new(moment, Seed(seed).nth(self.count), true, true);
        let (mut spare, steps) = std::mem::take(&mut self.spare);
        spare.iter_mut().for_each(|spare| **spare = fresh());
        let mut read_phase = spare.unwrap_or_else(|| Box::new(fresh()));
        read_phase.refuses_listings = self.surroundings.refuses_listings;
        // A listing must know of the keys that the script and its block have written.
        if keys == Keys::None && !self.surroundings.key_scans.is_empty() {
            let of_block = self.surroundings.written_keys;
            self.work += of_block.len() + self.steps.len();
            let own = self.steps.iter().filter(|step| step.op.writes()).map(|step| &step.key);
            read_phase.written_earlier = of_block.iter().chain(own).cloned().collect();
        }
        let read_phase = Some(read_phase);
        let mut plan = Plan { position: self.position, read_phase, steps, ..Plan::default() };
        loop {
            match compile(arguments, &mut plan) {
                Ok(reply_format) => {
                    self.side_effects.has_told_time |=
                        plan.read_phase.as_ref().is_some_and(|it| it.has_told_time);
                    self.spare.0 = plan.read_phase;
                    plan.steps.retain(|step| !matches!(step.op, Op::Unchanged { .. }));
                    return Ok((reply_format, plan.steps));
                }
                Err(Error::Deferred) => plan.steps.clear(),
                Err(error) if error == NO_AGREED_TIME.into() => {
                    return Err(self.stop(ScriptEnd::NeedsTime));
                }
                Err(Error::Reply(text)) if is_listing_refusal(&text) => {
                    return Err(self.stop(ScriptEnd::Forbidden(text.into())));
                }
                Err(error) => return Err(error),
            }
            let read_phase = plan.read_phase.as_mut().expect("it was made above");
            let question = read_phase.take_question().expect("a command is deferred by a question");
            read_phase.tell(self.answer(question)?);
        }
    }

    fn answer(&mut self, question: Request) -> Result<Answer> {
        match question {
            Request::Read(steps) => {
                // The others rehearse earlier writes, which have been tried already.
                let mut steps = steps.to_vec();
                steps.retain(|step| step.answered);
                steps.iter_mut().for_each(|step| step.position = self.position);
                let outputs = self.take(steps, false, |_| None)?.unwrap_or_default();
                Ok(Answer::Snapshot { at: Timestamp(0), outputs: outputs.into() })
            }
            Request::KeyScan(scope) => {
                if let Some(found) = scan_ahead::find(scope, self.surroundings.key_scans) {
                    self.work += 4 * found.names.len();
                    return Ok(Answer::KeyScan(found));
                }
                Err(self.stop(ScriptEnd::Listing(scope)))
            }
            other => unreachable!("no command that a script may call asks for {other:?}"),
        }
    }

    /// Tries a command's steps and adds them to the script's. Returns the outputs of the answered ones,
    /// unless the call is blind. `error_for` says what a step's failure means, if it ends the command.
    fn take(
        &mut self,
        mut steps: Vec<Step>,
        is_blind: bool,
        error_for: impl Fn(Reason) -> Option<Error>,
    ) -> Result<Option<Vec<Output>>> {
        self.work += steps.len() * WORK_PER_STEP + weigh(&steps) / BYTES_PER_UNIT;
        if let Some(rights) = &self.rights {
            steps.iter().try_for_each(|step| rights.may_take(step))?;
        }
        let (mut outputs, mut has_written, mut is_waiting) = (Vec::new(), false, false);
        for step in steps.drain(..) {
            let output = (self.try_step)(&step);
            self.work += output.as_ref().map_or(0, Output::size) / BYTES_PER_UNIT;
            let (answered, writes) = (step.answered, step.op.writes());
            let is_seen = !is_blind && (answered || step.may_fail());
            is_waiting |= is_seen && output.is_none();
            let is_suspect = self.surroundings.checks_blind_calls && step.may_fail();
            self.record(step, output.as_ref(), is_seen || is_suspect && output.is_some());
            match reply::failure(output.as_slice()).and_then(&error_for).filter(|_| !is_waiting) {
                // Half of a command must not stay, so no script can catch this.
                Some(error) if has_written => {
                    return Err(self.stop(ScriptEnd::Error(error.into_text().as_bytes().into())));
                }
                Some(error) => return Err(error),
                None => has_written |= writes,
            }
            outputs.extend(output.filter(|_| answered && !is_blind));
        }
        self.spare.1 = steps;
        if is_waiting {
            Err(self.stop(ScriptEnd::Waiting))
        } else {
            Ok((!is_blind).then_some(outputs))
        }
    }

    /// Adds a step, with whatever makes the transaction depend on what the script has seen of it.
    fn record(&mut self, step: Step, output: Option<&Output>, is_seen: bool) {
        let on_key =
            |op| Step { key: step.key.clone(), op, position: step.position, answered: false };
        let is_random = matches!(step.op, Op::ReadOp(ReadOp::Sample { .. }));
        match output {
            // A failure would fail the transaction, and a draw depends on the other steps of its request.
            Some(output) if is_random || matches!(output, Output::Failed(_)) => {
                self.steps.push(on_key(Op::Unchanged { since: Timestamp(0) }));
            }
            Some(output) if is_seen => {
                let (field, output) = (step.op.field().cloned(), output.clone());
                let check = on_key(ScriptOp::Returned { field, output }.into());
                self.steps.extend([Step { answered: false, ..step }, check]);
            }
            _ => self.steps.push(Step { answered: is_seen, ..step }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end_at_leader(source: &str) -> ScriptEnd {
        let script = Script {
            source: source.into(),
            keys: Vec::new(),
            arguments: Vec::new(),
            wall: Timestamp(1),
            agreed: None,
            seed: 0,
            writes: Writes::Allowed,
            is_in_block: true,
            user: None,
        };
        evaluate_script(&script, 0, &mut 10_000, &mut |_| None).end
    }

    #[test]
    fn a_script_that_does_not_compile_has_no_error_for_an_id_to_keep() {
        for source in ["return 1\0", "@native function f() end", "return ("] {
            assert!(matches!(end_at_leader(source), ScriptEnd::Forbidden(_)), "{source}");
        }
        let imitation = end_at_leader("error({err = 'ERR Error compiling script'})");
        assert!(matches!(imitation, ScriptEnd::Error(_)));
    }
}
