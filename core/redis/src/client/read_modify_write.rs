//! Runs a command, or a block, whose steps cannot be known from its arguments alone.
//!
//! The commands are compiled in order, and whatever one [asks](crate::plan::read_phase) is found out before
//! the next begins. Then all the steps go as one request, which commits only if no key that was
//! consulted has changed. If one has, nothing happened and the errand starts again. All of its
//! requests share the command's deadline, which is what ends an errand that keeps starting again.

use tallyport_model::{
    Timestamp, probe,
    request::{Answer, Request},
    step::{Fault, Op, Output, Reason, Step},
};

use crate::{
    Call, Moment, Response,
    client::multi::{Block, Exec},
    client::{Awaited, Client},
    error::{Error, Result},
    plan::Plan,
    plan::read_phase::Inquiry,
    reply::Shape,
    reply::outcome::{BLOCK_POSITIONS, settled},
};

pub struct Errand {
    /// A command outside `MULTI` is a block that is not open.
    block: Block,
    plan: Plan,
    /// How many of the block's deferred commands, and of its other steps, are in the plan.
    done: usize,
    copied: usize,
    /// Once the last request has been made, what its answer is for.
    ending: Option<Awaited>,
    /// A command's number and its error, while it is checked that what led to it still holds.
    unproven_failure: Option<(usize, Error)>,
}

impl Errand {
    pub fn start(block: Block, client: &mut Client) -> Result {
        let errand = Errand {
            block,
            plan: Plan::default(),
            done: 0,
            copied: 0,
            ending: None,
            unproven_failure: None,
        };
        client.call(Call::Moment, Awaited::Errand(Box::new(errand)))
    }

    pub fn resume(mut self: Box<Self>, response: Response, client: &mut Client) -> Result {
        match (response, self.ending.take()) {
            (Response::Moment(moment), _) => self.restart(moment),
            (Response::Answer(Answer::Outdated), _) => {
                probe::reached("an errand starts again");
                return client.call(Call::Moment, Awaited::Errand(self));
            }
            (Response::Answer(Answer::Snapshot { outputs, .. }), None)
                if let Some((number, error)) = self.unproven_failure.take() =>
            {
                return match outputs.iter().all(|output| *output == Output::Nil) {
                    true => self.fail(number, error, client),
                    false => client.call(Call::Moment, Awaited::Errand(self)),
                };
            }
            (response, Some(ending)) => return client.resume(ending, response),
            (Response::Answer(answer @ (Answer::Snapshot { .. } | Answer::Survey(_))), None) => {
                self.inquiry().tell(answer);
            }
            (Response::Answer(refusal), None) => return settled(refusal).map(drop),
            (response, None) => panic!("{response:?} does not answer an errand"),
        }
        self.proceed(client)
    }

    pub fn memory(&self) -> usize {
        self.block.memory() + self.plan.memory()
    }

    /// The errand's one request, if the time is all that it needs to know. Such a command may join
    /// the pipeline, which compiles it again as it starts, so that a lifetime counts from then.
    pub fn compile_at(&mut self, moment: Moment) -> Option<(Request, Awaited)> {
        self.restart(moment);
        match self.compile() {
            Ok(Exec::Ask(request, shapes)) => Some((request, self.awaited(shapes))),
            _ => None,
        }
    }

    /// The same at a later time, unless it would make no difference. Random draws stay independent
    /// of other commands', because the errand keeps its own serial number.
    pub fn recompile_at(&mut self, wall: Timestamp) -> Option<(Request, Awaited)> {
        let earlier = self.plan.moment().ok().filter(|moment| moment.wall != wall)?;
        self.compile_at(Moment { wall, ..earlier })
    }

    fn restart(&mut self, moment: Moment) {
        let inquiry = Some(Box::new(Inquiry::new(moment, self.block.open)));
        (self.plan, self.done, self.copied) = (Plan { inquiry, ..Plan::default() }, 0, 0);
    }

    fn proceed(mut self: Box<Self>, client: &mut Client) -> Result {
        match self.compile() {
            Ok(Exec::Ask(request, shapes)) => {
                let ending = self.awaited(shapes);
                self.ask(request, Some(ending), client)
            }
            Ok(Exec::Trivial(shapes)) if !self.block.open => {
                shapes[0].reply(&[], &mut client.replies);
                Ok(())
            }
            Ok(exec) => client.exec(exec),
            Err((number, error)) => match self.inquiry().take_question() {
                Some(question) => self.ask(question, None, client),
                None => self.fail_unless_outdated(number, error, client),
            },
        }
    }

    /// Compiles the commands that are left. If one fails or has a question, gives its number.
    fn compile(&mut self) -> std::result::Result<Exec, (usize, Error)> {
        while let Some(command) = self.block.deferred.get(self.done) {
            self.plan.steps.extend_from_slice(&self.block.plan.steps[self.copied..command.place]);
            let (before, number) = (self.plan.steps.len(), command.number);
            (self.copied, self.plan.position) = (command.place, BLOCK_POSITIONS + number as u32);
            let key_bytes = self.plan.key_bytes;
            match (command.compile)(command.arguments.borrow(), &mut self.plan) {
                Ok(shape) => self.block.shapes[number - 1] = shape,
                Err(error) => {
                    self.plan.steps.truncate(before);
                    self.plan.key_bytes = key_bytes;
                    return Err((number, error));
                }
            }
            self.inquiry().next_command();
            self.done += 1;
        }
        let mut steps = std::mem::take(&mut self.plan.steps);
        steps.extend_from_slice(&self.block.plan.steps[self.copied..]);
        // A lone command that does nothing took effect when it read.
        if !self.block.open && steps.iter().all(|step| matches!(step.op, Op::Unchanged { .. })) {
            steps.clear();
        }
        Ok(self.block.conclude(steps, self.block.shapes.clone()))
    }

    fn awaited(&self, mut shapes: Vec<Shape>) -> Awaited {
        if self.block.open { Awaited::Exec(shapes) } else { Awaited::Lone(shapes.remove(0)) }
    }

    /// A command may have failed only because the earlier commands' steps were worked out from keys
    /// that have changed since. If so, the block starts again.
    fn fail_unless_outdated(
        mut self: Box<Self>,
        number: usize,
        error: Error,
        client: &mut Client,
    ) -> Result {
        let consulted = self.plan.steps.iter().filter(|it| matches!(it.op, Op::Unchanged { .. }));
        let consulted: Vec<_> = consulted.map(|it| Step { answered: true, ..it.clone() }).collect();
        if consulted.is_empty() {
            return self.fail(number, error, client);
        }
        self.unproven_failure = Some((number, error));
        self.ask(Request::Read(consulted), None, client)
    }

    /// A command has refused to go on. Under an ID, that must be made final.
    fn fail(self: Box<Self>, number: usize, error: Error, client: &mut Client) -> Result {
        let fault = Fault { reason: Reason::Error, position: self.plan.position };
        match self.block.label(&[]) {
            Some(label) => {
                let ending = Awaited::Exec(Vec::new());
                self.ask(Request::Abort { label, fault }, Some(ending), client)
            }
            None if self.block.open => Err(error.aborting(Some(number as u32))),
            None => Err(error),
        }
    }

    fn ask(
        mut self: Box<Self>,
        request: Request,
        ending: Option<Awaited>,
        client: &mut Client,
    ) -> Result {
        self.ending = ending;
        client.request(request, Awaited::Errand(self))
    }

    fn inquiry(&mut self) -> &mut Inquiry {
        self.plan.inquiry.as_mut().expect("the moment is asked first")
    }
}
