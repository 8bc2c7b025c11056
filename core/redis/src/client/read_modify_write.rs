//! Optimistic concurrency for a command, or a block, whose steps depend on what it reads.
//!
//! The commands are compiled in order, and whatever one [asks](crate::plan::read_phase) is found
//! out before the next begins. Then all the steps go as one request, which commits only if no key
//! that was consulted has changed. If one has, nothing happened and the read-modify-write starts
//! again, with [a place in that key's queue](super::contention). All of its requests share the
//! command's deadline.

use std::sync::Arc;

use tallyport_model::{
    coverage,
    request::{Answer, Outcome, Request},
    step::{Op, OutputRef, Reason, ScriptOp, Step, StepError},
};

use crate::{
    acl::{Access, Rights},
    api::{Moment, Response},
    client::{
        checked_read::CheckedRead,
        contention::Contention,
        multi::{Block, Exec},
        time_order::{Stage, TimeOrder},
    },
    error::{Error, Result, is_not_final},
    limits::read_modify_write::QUESTIONS_BEFORE_LOOK,
    plan::{
        Plan,
        read_phase::ReadPhase,
        scripts::{Purpose, Scripts},
        seed::Seed,
    },
    reply::{
        ReplyFormat,
        outcome::{BLOCK_POSITIONS, OVERLOADED, settled},
    },
};

/// How the answer to the last request becomes a reply.
pub enum Ending {
    /// One command, outside any block.
    Single(ReplyFormat),
    Exec(Vec<ReplyFormat>),
    Txn,
}

/// What the connection must do next for a read-modify-write.
pub enum Next {
    /// Ask for the time, and resume with it.
    AskTime(Box<ReadModifyWrite>),
    /// Make this request, and resume with its answer.
    Ask(Request, Box<ReadModifyWrite>),
    /// Reply with the last request's response.
    Finish(Ending, Response),
    /// Reply to a command that turned out to have no steps.
    Reply(ReplyFormat),
    /// Finish a block that needs no request.
    Exec(Exec),
}

/// What the commands come to, or else the number of one that fails or has a question.
type Compiled = std::result::Result<Exec, (usize, Error)>;

pub struct ReadModifyWrite {
    /// A command outside `MULTI` is a block that is not open.
    block: Block,
    plan: Plan,
    /// How many of the block's deferred commands, and of its other steps, are in the plan.
    done: usize,
    copied: usize,
    /// Once the last request has been made, what its answer is for.
    ending: Option<Ending>,
    /// A command's number and its error, while it is checked that what led to it still holds.
    unproven_failure: Option<(usize, Error)>,
    contention: Contention,
    time_order: TimeOrder,
    /// Whether it has made a request only so that its pipeline is told the time again.
    is_awaiting_clock: bool,
    checked_read: Option<CheckedRead>,
    /// Until the first read phase takes it.
    scripts: Option<Box<Scripts>>,
    /// How it ends, while it gives up its places in queues.
    parting: Option<Compiled>,
    /// The response that ends it, during the same.
    failure: Option<Box<Response>>,
    /// An error that would leave its ID unused, while it is checked that the ID has no outcome.
    refusal: Option<Error>,
    questions: u32,
    /// A command's number and its question, during the same check.
    postponed: Option<Box<(usize, Request)>>,
    refuses_listings: bool,
}

impl ReadModifyWrite {
    /// It must first be resumed with the time.
    pub fn new(
        mut block: Block,
        scripts: Option<Box<Scripts>>,
        refuses_listings: bool,
    ) -> ReadModifyWrite {
        block.plan.steps = std::mem::take(&mut block.plan.flat).to_vec();
        ReadModifyWrite {
            block,
            plan: Plan::default(),
            done: 0,
            copied: 0,
            ending: None,
            unproven_failure: None,
            contention: Contention::default(),
            time_order: TimeOrder::default(),
            is_awaiting_clock: false,
            checked_read: None,
            scripts,
            parting: None,
            failure: None,
            refusal: None,
            questions: 0,
            postponed: None,
            refuses_listings,
        }
    }

    pub fn resume(mut self: Box<Self>, response: Response) -> Result<Next> {
        if let Some(compiled) = self.parting.take() {
            return self.conclude(compiled);
        }
        if let Some(refusal) = self.refusal.take() {
            return match response {
                Response::Answer(Answer::NoOutcome) => Err(refusal),
                // An outcome never changes, so this only fetches it, and compares the fingerprints.
                Response::Answer(answer) => settled(answer).and_then(|_| self.abort(refusal)),
                Response::Refused(line) => Err(line.into()),
                response => panic!("{response:?} does not answer a look at an ID"),
            };
        }
        if let Some((number, question)) = self.postponed.take().map(|it| *it) {
            if !matches!(response, Response::Answer(Answer::Final(_))) {
                return self.ask(question, None);
            }
            self.plan.scripts().into_iter().for_each(|scripts| scripts.purpose = None);
            return self.conclude(Err((number, Error::Deferred)));
        }
        if let Some(failure) = self.failure.take() {
            return self.take_response(*failure);
        }
        match &response {
            Response::Answer(Answer::Snapshot { at, .. }) => {
                let seed = self.read_phase().seed;
                self.contention.note_read(*at, seed);
            }
            // A shard that cannot be reached cannot be told, so there the leases must end by themselves.
            Response::Refused(_)
            | Response::Answer(
                Answer::Overloaded
                | Answer::DiskFull
                | Answer::IdReused
                | Answer::Expired
                | Answer::Final(Outcome::Aborted(_) | Outcome::Stopped(_)),
            ) if let Some(request) = self.contention.leave_after_failure() => {
                self.failure = Some(Box::new(response));
                return Ok(Next::Ask(request, self));
            }
            _ => {}
        }
        self.take_response(response)
    }

    fn take_response(mut self: Box<Self>, response: Response) -> Result<Next> {
        let purpose = self.plan.scripts().ok().and_then(|scripts| scripts.purpose.take());
        let response = match (response, self.checked_read.take()) {
            (Response::Answer(answer), Some(read)) => Response::Answer(read.check(answer)),
            // The session itself refuses the request of a command that is out of time.
            (Response::Refused(line), _)
                if line == OVERLOADED
                    && matches!(purpose, Some(Purpose::Time | Purpose::Read(..))) =>
            {
                Response::Answer(Answer::Overloaded)
            }
            (response, _) => response,
        };
        match (response, self.ending.take()) {
            (Response::Answer(Answer::Snapshot { at, .. }), _)
                if self.time_order.stage == Stage::Reading =>
            {
                self.time_order.stage = Stage::AwaitingTime(at);
                return Ok(Next::AskTime(self));
            }
            (Response::Moment(moment), _)
                if let Stage::AwaitingTime(since) = self.time_order.stage =>
            {
                self.time_order.stage = Stage::Dated { since, time: moment.told };
                self.restart(moment);
                self.plan.scripts().into_iter().for_each(Scripts::note_later_time);
            }
            (Response::Moment(moment), _) => {
                self.contention.note_try(moment);
                self.restart(moment);
                self.plan.scripts().into_iter().for_each(Scripts::restart);
                self.time_order.restart();
                if let Some(read) = self.time_order.begin_read() {
                    return self.ask(read, None);
                }
            }
            (Response::Refused(line), _) => return Err(line.into()),
            (Response::Answer(answer), _) if let Some(purpose) = purpose => {
                self.tell_scripts(purpose, answer)?;
                if self.plan.scripts()?.turn_to_loans(self.contention.has_places()) {
                    coverage::reached("a script stops racing in its session, and borrows");
                    return Ok(Next::AskTime(self));
                }
            }
            (Response::Answer(Answer::Snapshot { outputs, .. }), _)
                if self.has_uncounted_channels() =>
            {
                self.read_phase().publications.tell(&outputs.to_vec());
                self.read_phase().rewind();
            }
            (Response::Answer(Answer::Outdated), _) => {
                self.plan.scripts().into_iter().for_each(Scripts::take_back);
                coverage::reached("a read-modify-write starts again");
                return Ok(Next::AskTime(self));
            }
            (Response::Answer(Answer::Snapshot { outputs, .. }), None)
                if let Some((number, error)) = self.unproven_failure.take() =>
            {
                return match outputs.iter().all(|output| output == OutputRef::Nil) {
                    true => self.conclude(Err((number, error))),
                    false => Ok(Next::AskTime(self)),
                };
            }
            (Response::Answer(Answer::Snapshot { outputs, .. }), Some(_))
                if outputs.has_failed(Reason::Outdated) =>
            {
                coverage::reached("a listing starts again");
                return Ok(Next::AskTime(self));
            }
            (Response::Answer(Answer::Final(Outcome::Aborted(fault))), Some(_))
                if self.block.idempotency_key(&[]).is_none()
                    && self.plan.scripts().is_ok_and(|it| it.suspect_blind_calls(fault)) =>
            {
                return Ok(Next::AskTime(self));
            }
            (response, Some(ending)) => return Ok(Next::Finish(ending, response)),
            (Response::Answer(answer @ (Answer::Snapshot { .. } | Answer::KeyScan(_))), None) => {
                self.read_phase().tell(answer);
            }
            (Response::Answer(refusal), None) => {
                return Err(settled(refusal).expect_err("a read has no outcome"));
            }
            (response, None) => panic!("{response:?} does not answer a read-modify-write"),
        }
        self.proceed()
    }

    /// As [`ReadModifyWrite::resume`], for a command in the pipeline. Its first response is to the
    /// request with which it was queued, or to one that stood for that.
    pub fn resume_queued(mut self: Box<Self>, response: Response) -> Result<Next> {
        let was_awaiting_clock = std::mem::take(&mut self.is_awaiting_clock);
        let next = match (self.plan.scripts().is_ok_and(|scripts| scripts.is_queuing), response) {
            (_, Response::Answer(Answer::Snapshot { .. })) if was_awaiting_clock => {
                return Ok(Next::AskTime(self));
            }
            (true, Response::Answer(Answer::Snapshot { .. })) => {
                self.resume(Response::Answer(Answer::Outdated))
            }
            (_, response) => self.resume(response),
        };
        match next? {
            Next::AskTime(mut it) if matches!(it.time_order.stage, Stage::AwaitingTime(_)) => {
                it.is_awaiting_clock = true;
                Ok(Next::Ask(Request::ScriptTime { work: 0 }, it))
            }
            next => Ok(next),
        }
    }

    pub fn is_awaiting_clock(&self) -> bool {
        self.is_awaiting_clock
    }

    /// If it has scripts, whether they are to run in the session.
    pub fn scripts_run_here(&self) -> Option<bool> {
        Some(self.plan.read_phase.as_ref()?.scripts.as_ref()?.run_here)
    }

    /// Whether it has scripts that are to run in the session, or one that borrows keys.
    pub fn must_go_alone(&self) -> bool {
        let scripts = self.plan.read_phase.as_ref().and_then(|it| it.scripts.as_ref());
        scripts.is_some_and(|scripts| scripts.run_here || scripts.is_borrowing())
    }

    /// Makes its scripts run with the rights that the user has now.
    pub fn renew_rights(&mut self, access: &Access) {
        if let Some(scripts) = self.scripts.as_deref_mut().or(self.plan.scripts().ok())
            && !Arc::ptr_eq(&scripts.setting.policy, access.policy())
        {
            scripts.setting.policy = access.policy().clone();
            scripts.setting.user = access.restricted_user();
        }
    }

    fn tell_scripts(&mut self, purpose: Purpose, answer: Answer) -> Result {
        self.read_phase().rewind();
        let scripts = self.plan.scripts()?;
        scripts.tell(purpose, answer)?;
        if self.contention.note_changed(scripts.take_changed()) {
            coverage::reached("a script reserves what it has found changed");
            scripts.snapshots.values_mut().for_each(|snapshot| snapshot.is_stale = true);
        }
        Ok(())
    }

    pub fn memory(&self) -> usize {
        // The last request has taken what was read with it.
        let read_phase = self.plan.read_phase.as_ref().filter(|_| self.ending.is_none());
        self.block.memory()
            + self.plan.memory()
            + self.time_order.memory()
            + read_phase.map_or(0, |it| it.memory())
    }

    /// Whether it would hold more than this while it waits to be told what it has asked. Its last
    /// request takes the steps with it.
    pub fn has_outgrown(&self, most: usize) -> bool {
        self.ending.is_none() && self.memory() > most
    }

    /// The read-modify-write's one request, if the time is all that it needs to know. Such a
    /// command may join the pipeline, which compiles it again as it starts, so that a lifetime
    /// counts from then.
    pub fn compile_at(&mut self, moment: Moment) -> Option<(Request, Ending)> {
        self.restart(moment);
        self.plan.scripts().into_iter().for_each(|scripts| scripts.is_queuing = true);
        let compiled = self.compile();
        self.plan.scripts().into_iter().for_each(|scripts| scripts.purpose = None);
        match compiled {
            Ok(Exec::Ask(Request::Write { .. }, _)) if self.read_phase().has_told_time => None,
            Ok(Exec::Ask(request, reply_formats)) => Some((request, self.ending(reply_formats))),
            _ => None,
        }
    }

    /// The same at a later time, unless it would make no difference. Random draws stay independent
    /// of other commands', because the read-modify-write keeps its own serial number.
    pub fn recompile_at(&mut self, later: Moment) -> Option<(Request, Ending)> {
        let Moment { wall, told, agreed, .. } = later;
        let earlier =
            self.plan.moment().ok().filter(|it| (it.wall, it.agreed) != (wall, agreed))?;
        self.compile_at(Moment { wall, told, agreed, ..earlier })
    }

    fn restart(&mut self, moment: Moment) {
        if let Some([_, latest]) = moment.agreed {
            self.block.plan.move_origin(latest);
        }
        let draws_first = self.plan.draws_first();
        let seed = self.plan.read_phase.as_ref().map_or_else(|| Seed::of(moment), |it| it.seed);
        // Only a lone `TIME` tells this node's own clock.
        let has_scripts = self.scripts.is_some() || self.plan.scripts().is_ok();
        let mut told = moment;
        if (self.block.open || has_scripts) && moment.can_tell_time() {
            told.wall = moment.told;
        }
        // A script's lifetimes count from no earlier than the time that it is told.
        if let Some([_, latest]) = told.agreed.as_mut().filter(|_| has_scripts) {
            *latest = (*latest).max((moment.told.0 / 1_000_000) as i64);
        }
        let mut read_phase = Box::new(ReadPhase::new(told, seed, self.block.open, draws_first));
        read_phase.refuses_listings = self.refuses_listings;
        if let Some(earlier) = &mut self.plan.read_phase {
            read_phase.publications.receivers = std::mem::take(&mut earlier.publications.receivers);
            read_phase.publications.stamp = earlier.publications.stamp;
        }
        // Only the first moment is this command's own.
        read_phase.publications.stamp.get_or_insert(
            moment.wall.0 ^ moment.serial.rotate_left(8) ^ moment.now.0.rotate_left(32),
        );
        read_phase.scripts = self.scripts.take().or_else(|| self.plan.read_phase.take()?.scripts);
        // mutant: txn_runs_again_at_later_time
        read_phase.scripts.iter_mut().for_each(|scripts| scripts.forget_runs());
        let read_phase = Some(read_phase);
        (self.plan, self.done, self.copied) = (Plan { read_phase, ..Plan::default() }, 0, 0);
    }

    fn proceed(mut self: Box<Self>) -> Result<Next> {
        match self.compile() {
            Err(_) if self.has_uncounted_channels() => {
                let others = std::mem::take(&mut self.block.channels);
                self.read_phase().publications.uncounted.extend(others);
                Ok(Next::Ask(self.read_phase().publications.question(), self))
            }
            Err((number, error)) => match self.read_phase().take_question() {
                Some(question) => self.ask_unless_settled(number, question),
                None if error.may_pass() => self.conclude(Err((number, error))),
                None => self.fail_unless_outdated(number, error),
            },
            Ok(exec) if self.read_phase().has_told_time => self.conclude_in_time_order(exec),
            compiled => self.conclude(compiled),
        }
    }

    fn ask_unless_settled(mut self: Box<Self>, number: usize, question: Request) -> Result<Next> {
        self.questions += 1;
        if self.questions == QUESTIONS_BEFORE_LOOK
            && let Some(idempotency_key) = self.block.idempotency_key(&[])
        {
            self.postponed = Some(Box::new((number, question)));
            return Ok(Next::Ask(Request::Peek { id: idempotency_key.id }, self));
        }
        self.ask(question, None)
    }

    fn conclude_in_time_order(mut self: Box<Self>, exec: Exec) -> Result<Next> {
        let (mut steps, reply_formats) = match exec {
            Exec::Ask(Request::Read(steps) | Request::Write { steps, .. }, formats) => {
                (steps.to_vec(), formats)
            }
            Exec::Trivial(formats) => (Vec::new(), formats),
            exec => return self.conclude(Ok(exec)),
        };
        if let Some(read) = self.order_time(&steps) {
            return self.ask(read, None);
        }
        steps.splice(..0, self.time_order.checks());
        let exec = self.block.conclude(steps.into(), reply_formats);
        self.conclude(Ok(exec))
    }

    /// After a run that was told the time, returns the read that must come first, unless it has.
    fn order_time(&mut self, steps: &[Step]) -> Option<Request> {
        let position = self.plan.position;
        let seen = match self.plan.scripts() {
            Ok(scripts) if !scripts.setting.is_pinned => scripts.version_checks(position).collect(),
            Err(_) if steps.iter().any(|step| step.op.writes()) => Vec::new(),
            _ => return None,
        };
        let user = self.plan.scripts().ok().and_then(|it| it.setting.user.as_deref());
        let rights = user.map(Rights::of_user);
        self.time_order
            .note_run(steps, seen, |key| rights.as_ref().is_none_or(|it| it.may_read(key)));
        self.time_order.begin_read()
    }

    /// Ends a read-modify-write that has no more questions.
    fn conclude(mut self: Box<Self>, compiled: Compiled) -> Result<Next> {
        let has_steps =
            matches!(compiled, Ok(Exec::Ask(Request::Read(_) | Request::Write { .. }, _)));
        if !has_steps && let Some(request) = self.contention.leave() {
            self.parting = Some(compiled);
            return Ok(Next::Ask(request, self));
        }
        match compiled {
            Ok(Exec::Ask(mut request, reply_formats)) => {
                // Messages go out as soon as a read is answered, before it could be checked here.
                if self.plan.scripts().is_ok_and(|scripts| !scripts.setting.is_pinned)
                    && self.read_phase().publications.messages.is_empty()
                {
                    self.checked_read = CheckedRead::replace(&mut request);
                }
                let ending = self.ending(reply_formats);
                self.ask(request, Some(ending))
            }
            Ok(Exec::Trivial(reply_formats))
                if !self.read_phase().publications.messages.is_empty() =>
            {
                let ending = self.ending(reply_formats);
                self.ask(Request::PubSub(Vec::new()), Some(ending))
            }
            Ok(Exec::Trivial(mut reply_formats)) if !self.block.open => {
                Ok(Next::Reply(reply_formats.remove(0)))
            }
            Ok(exec) => Ok(Next::Exec(exec)),
            Err((number, error)) => self.fail(number, error),
        }
    }

    /// Compiles the commands that are left. If one fails or has a question, gives its number.
    fn compile(&mut self) -> Compiled {
        if self.block.plan.has_lifetime {
            self.plan.now().map_err(|error| (1, error))?;
        }
        while let Some(command) = self.block.deferred.get(self.done) {
            self.plan.steps.extend_from_slice(&self.block.plan.steps[self.copied..command.place]);
            let (before, number) = (self.plan.steps.len(), command.number);
            (self.copied, self.plan.position) = (command.place, BLOCK_POSITIONS + number as u32);
            let (key_bytes, drew_first) = (self.plan.key_bytes, self.plan.draws_first());
            let ran_here = self.scripts_run_here();
            let published =
                self.plan.read_phase.as_ref().map_or(0, |it| it.publications.messages.len());
            match (command.compile)(command.arguments.borrow(), &mut self.plan) {
                Ok(reply_format) => self.block.reply_formats[number - 1] = reply_format,
                Err(_)
                    if self.plan.draws_first() != drew_first
                        || self.scripts_run_here() != ran_here
                            && self.plan.has_unexpanded_script() =>
                {
                    let moment = self.read_phase().moment();
                    self.restart(moment);
                    continue;
                }
                Err(error) => {
                    self.plan.steps.truncate(before);
                    self.plan.key_bytes = key_bytes;
                    self.read_phase().publications.messages.truncate(published);
                    return Err((number, error));
                }
            }
            self.read_phase().next_command();
            self.done += 1;
            // The block will fail, and without the script's writes the rest might fail for no true reason.
            let stops = |step: &Step| matches!(step.script_op(), Some(ScriptOp::Stop(_)));
            if let Some(place) = self.plan.steps[before..].iter().position(stops) {
                self.plan.steps.truncate(before + place + 1);
                // mutant: block_ends_at_failed_script
                (self.done, self.copied) = (self.block.deferred.len(), self.block.plan.steps.len());
            }
        }
        let mut steps = std::mem::take(&mut self.plan.steps);
        steps.extend_from_slice(&self.block.plan.steps[self.copied..]);
        // A lone command that does nothing took effect when it read.
        let is_silent = self.read_phase().publications.messages.is_empty();
        if !self.block.open
            && is_silent
            && steps.iter().all(|step| matches!(step.op, Op::Unchanged { .. }))
        {
            steps.clear();
        }
        Ok(self.block.conclude(steps.into(), self.block.reply_formats.clone()))
    }

    fn ending(&self, mut reply_formats: Vec<ReplyFormat>) -> Ending {
        if self.block.txn.is_some() {
            Ending::Txn
        } else if self.block.open {
            Ending::Exec(reply_formats)
        } else {
            Ending::Single(reply_formats.remove(0))
        }
    }

    /// A command may have failed only because the earlier commands' steps were worked out from keys
    /// that have changed since. If so, the block starts again. A script's keys too are checked by their
    /// versions here, since a value may have changed and changed back.
    fn fail_unless_outdated(mut self: Box<Self>, number: usize, error: Error) -> Result<Next> {
        if self.read_phase().has_told_time {
            if let Some(read) = self.order_time(&[]) {
                return self.ask(read, None);
            }
            self.plan.steps.extend(self.time_order.checks());
        }
        let consulted = self.plan.steps.iter().filter(|it| matches!(it.op, Op::Unchanged { .. }));
        let mut consulted: Vec<_> =
            consulted.map(|it| Step { answered: true, ..it.clone() }).collect();
        if self.block.open || self.block.txn.is_some() {
            let position = self.plan.position;
            consulted.extend(self.plan.scripts().iter().flat_map(|it| it.version_checks(position)));
        }
        if consulted.is_empty() {
            return self.conclude(Err((number, error)));
        }
        self.unproven_failure = Some((number, error));
        self.ask(Request::Read(consulted.into()), None)
    }

    /// A command has refused to go on.
    fn fail(mut self: Box<Self>, number: usize, error: Error) -> Result<Next> {
        if !error.may_pass() {
            let is_block = self.block.open;
            return self.abort(if is_block { error.aborting(Some(number as u32)) } else { error });
        }
        // This says nothing of the block, so it must neither become its ID's outcome nor hide one.
        let is_final = !matches!(&error, Error::Reply(line) if is_not_final(line));
        match self.block.idempotency_key(&[]) {
            Some(idempotency_key) if is_final => {
                self.refusal = Some(error.under_id());
                Ok(Next::Ask(Request::Peek { id: idempotency_key.id }, self))
            }
            _ => Err(error),
        }
    }

    /// Fails with this error, or under an ID makes the failure final.
    fn abort(self: Box<Self>, error: Error) -> Result<Next> {
        let idempotency_key = self.block.idempotency_key(&[]).ok_or(error)?;
        let fault = StepError { reason: Reason::Error, position: self.plan.position };
        let ending = self.ending(Vec::new());
        self.ask(Request::Abort { idempotency_key, fault }, Some(ending))
    }

    fn ask(mut self: Box<Self>, mut request: Request, ending: Option<Ending>) -> Result<Next> {
        if let Ok(scripts) = self.plan.scripts() {
            self.contention.note_changed(scripts.take_changed());
        }
        self.contention.reserve_for(&mut request, ending.is_some());
        if ending.is_some() {
            self.contention.note_consulted(self.time_order.places());
            request = self.read_phase().publications.attach(request);
        }
        self.ending = ending;
        Ok(Next::Ask(request, self))
    }

    fn has_uncounted_channels(&self) -> bool {
        self.plan.read_phase.as_ref().is_some_and(|it| !it.publications.uncounted.is_empty())
    }

    fn read_phase(&mut self) -> &mut ReadPhase {
        self.plan.read_phase.as_mut().expect("the moment is asked first")
    }
}
