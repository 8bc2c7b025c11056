//! `EVAL`, its kin, and `SCRIPT`.
//!
//! A script whose declared keys are on one shard is a step that the shard's leader runs. So is one that is
//! [known](crate::script_cache::habits) to write across shards, which borrows its other keys. Any other, and
//! one that turns out to need more than its leader has, [runs in its session](in_session). Either way
//! [`calls`] turns its commands into steps. The [`library`] keeps scripts by their SHA.

pub mod calls;
mod in_session;
pub mod library;

use smallvec::SmallVec;
use tallyport_model::{
    Blob,
    request::Request,
    step::{MAX_SCRIPT_WORK, Op, SHORT_SCRIPT_WORK, Script, ScriptOp, Use, Writes},
};

use super::command::{
    Command, Keys,
    Run::{Constant, Read, Write},
    subcommand,
};
use crate::{
    error::{Error, Limit, NO_SCRIPT, Result, TOO_MANY_SCRIPTS},
    limits::MAX_KEY_BYTES,
    plan::{Plan, scripts::Purpose},
    reply::ReplyFormat,
    resp::{Arguments, Replies, integer, is},
    script_cache::{Sha, habits::Uses, parse_sha, sha_of},
};

const BY_TEXT: &str = "script numkeys [key...] [argument...]";
const BY_SHA: &str = "sha numkeys [key...] [argument...]";

pub const COMMANDS: &[Command] = &[
    Command::new("eval", -3, Keys::OfScript, Write(eval::<false, true>))
        .doc(BY_TEXT, "Runs a Lua script as one transaction."),
    Command::new("evalsha", -3, Keys::OfScript, Write(eval::<true, true>))
        .doc(BY_SHA, "Runs a script that has been loaded."),
    Command::new("eval_ro", -3, Keys::OfScript, Read(eval::<false, false>))
        .doc(BY_TEXT, "Runs a script that may not write."),
    Command::new("evalsha_ro", -3, Keys::OfScript, Read(eval::<true, false>))
        .doc(BY_SHA, "Runs a loaded script that may not write."),
    Command::new("script", -2, Keys::None, Constant(script)).doc(
        "(LOAD script | EXISTS sha... | FLUSH [ASYNC | SYNC])",
        "Loads, finds or forgets the cluster's scripts.",
    ),
];

/// A script with its keys and arguments, as a client has sent them.
pub struct Invocation<'a> {
    source: Source,
    keys: Arguments<'a>,
    pub arguments: Arguments<'a>,
}

enum Source {
    Text(Blob),
    /// Nothing, if what was sent is no SHA.
    Sha(Option<Sha>),
}

/// The keys after a script and `numkeys`, and what follows them.
pub fn split_keys(words: Arguments) -> Result<(Arguments, Arguments)> {
    let count = integer(words.get(1).unwrap_or_default())?;
    let count = usize::try_from(count).map_err(|_| "ERR Number of keys can't be negative")?;
    if count > words.len() - 2 {
        return Err("ERR Number of keys can't be greater than number of args".into());
    }
    Ok((words.skip(2).first(count), words.skip(2 + count)))
}

impl<'a> Invocation<'a> {
    /// Checks all that can be checked before an ID is at stake.
    pub fn parse(words: Arguments<'a>, is_by_sha: bool) -> Result<Invocation<'a>> {
        let (keys, arguments) = split_keys(words)?;
        if keys.iter().any(|key| key.len() > MAX_KEY_BYTES) {
            return Err(Limit::Key.into());
        }
        if is_by_sha {
            return Ok(Invocation { source: Source::Sha(parse_sha(&words[0])), keys, arguments });
        }
        let text = Blob::new(&words[0]);
        check_syntax(&text)?;
        Ok(Invocation { source: Source::Text(text), keys, arguments })
    }

    pub fn compile(&self, may_write: bool, plan: &mut Plan) -> Result<ReplyFormat> {
        let (moment, seed, is_in_block) = (plan.moment()?, plan.seed()?, plan.is_in_block());
        let source = match &self.source {
            Source::Text(text) => {
                compile_in_turn(text, plan)?;
                library::remember(text, plan).map(|()| text.clone())?
            }
            Source::Sha(sha) => {
                library::find_to_run(&sha.ok_or(NO_SCRIPT)?, plan)?.ok_or(NO_SCRIPT)?
            }
        };
        let may_write = may_write && !tallyport_lua::forbids_writes(&source);
        let setting = &plan.scripts()?.setting;
        let script = Script {
            source,
            keys: self.keys.iter().map(Blob::new).collect(),
            arguments: self.arguments.iter().map(Blob::new).collect(),
            wall: moment.wall,
            agreed: moment.agreed,
            seed,
            writes: if may_write { setting.writes } else { Writes::ReadOnly },
            is_in_block: is_in_block || setting.is_txn,
            user: setting.user.clone(),
        };
        let mut shards = self.keys.iter().map(|key| setting.slots.owner_of_key(key));
        let is_spread = shards.next().is_none_or(|first| shards.any(|other| other != first));
        let (position, is_first) = (plan.position, !plan.has_unexpanded_script());
        let scripts = plan.scripts()?;
        let loans = is_first.then(|| scripts.offer_loans(&script, position, is_spread)).flatten();
        let needs_session = loans.is_none() && (is_spread || scripts.is_borrowing());
        // Each step takes its source to the leader, however briefly the client has named it.
        if needs_session
            || !plan.scripts()?.run_here && plan.afford(0, script.source.len()).is_err()
        {
            plan.run_scripts_here()?;
        }
        let scripts = plan.scripts()?;
        if script.is_in_block && !scripts.working_set.fits_with(&script.source) {
            return Err(TOO_MANY_SCRIPTS.into());
        }
        if scripts.run_here && !scripts.is_queuing {
            compile_in_turn(&script.source, plan)?;
            if !tallyport_lua::has_time_to_run() {
                return Err(await_turn(SHORT_SCRIPT_WORK, plan));
            }
            return in_session::run(&Script { wall: moment.told, ..script }, plan);
        }
        let may_write = script.writes == Writes::Allowed;
        plan.ask(self.keys.get(0).ok_or(Error::Deferred)?, Op::from(ScriptOp::Run(script)))?;
        match loans.filter(|_| plan.scripts().is_ok_and(|it| !it.run_here)) {
            Some(uses) => self.offer(&uses, plan)?,
            None => self.declare(1, may_write, plan)?,
        }
        Ok(ReplyFormat::Value)
    }

    /// Offers each key that it is expected to use, and names those that it is not expected to write. One that it
    /// names twice is lent once, for both uses.
    fn offer(&self, uses: &Uses, plan: &mut Plan) -> Result {
        let keys: SmallVec<[&[u8]; 8]> = self.keys.iter().collect();
        for (place, key) in keys.iter().enumerate() {
            // mutant: key_is_lent_once
            if keys[..place].contains(key) {
                continue;
            }
            let named = keys.iter().zip(uses).skip(place).filter(|it| it.0 == key);
            let usage = named.filter_map(|it| *it.1).max();
            if usage <= Some(Use::Read) {
                plan.apply(key, Op::from(ScriptOp::Declare { may_write: true }))?;
            }
            usage
                .into_iter()
                .try_for_each(|usage| plan.apply(key, Op::from(ScriptOp::Lend(usage))))?;
        }
        Ok(())
    }

    /// Names its keys from this one on.
    pub fn declare(&self, first: usize, may_write: bool, plan: &mut Plan) -> Result {
        let mut keys = self.keys.iter().skip(first);
        keys.try_for_each(|key| plan.apply(key, Op::from(ScriptOp::Declare { may_write })))
    }
}

/// Makes a block's `TIME` a script that has no keys, unless the session must tell the time. Such a script
/// runs at the block's anchor while all of its keys are held, so the block need not be tried again if one is busy.
pub fn leave_time_to_leader(plan: &mut Plan) -> Result<bool> {
    let moment = plan.moment()?;
    let scripts = plan.scripts().ok().filter(|it| !it.run_here && moment.can_tell_time());
    let Some(key) = scripts.and_then(|it| it.time_key.clone()) else { return Ok(false) };
    let script = Script {
        source: "return redis.call('TIME')".into(),
        keys: Vec::new(),
        arguments: Vec::new(),
        wall: moment.wall,
        agreed: moment.agreed,
        seed: 0,
        writes: Writes::ReadOnly,
        is_in_block: true,
        user: plan.scripts()?.setting.user.clone(),
    };
    plan.ask(&key, Op::from(ScriptOp::Run(script))).map(|()| true)
}

/// A node of version 1 may have committed a script with a hazard, so that is refused only after a look at
/// the ID.
fn check_syntax(source: &Blob) -> Result {
    match tallyport_lua::compile(source) {
        Err(fault) if !tallyport_lua::has_hazard(source) => Err(fault.into()),
        _ => Ok(()),
    }
}

/// Compiles a script on this thread, or defers the command to a turn that has time for that.
fn compile_in_turn(source: &Blob, plan: &mut Plan) -> Result {
    if tallyport_lua::compile(source)? {
        return Ok(());
    }
    Err(await_turn(MAX_SCRIPT_WORK, plan))
}

fn await_turn(work: u64, plan: &mut Plan) -> Error {
    plan.ask_for_script(Request::ScriptTime { work }, Purpose::Time)
}

fn eval<const IS_BY_SHA: bool, const MAY_WRITE: bool>(
    words: Arguments,
    plan: &mut Plan,
) -> Result<ReplyFormat> {
    Invocation::parse(words, IS_BY_SHA)?.compile(MAY_WRITE, plan)
}

fn script(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (name, arguments) = subcommand(arguments);
    match (&*name, arguments.len()) {
        (b"load", 1) => {
            let source = Blob::new(&arguments[0]);
            check_syntax(&source)?;
            plan.moment()?;
            compile_in_turn(&source, plan)?;
            library::load(&source, plan)?;
            Ok(ReplyFormat::Echo(Blob::new(&sha_of(&source))))
        }
        (b"exists", 1..) => {
            let mut reply = Replies::default();
            reply.array(arguments.len());
            library::exist(arguments, plan)?.iter().for_each(|&it| reply.integer(it.into()));
            Ok(ReplyFormat::Script(reply.unsent().into()))
        }
        // It is a transaction of its own, which the block could not undo.
        (b"flush", _) if plan.is_in_block() => {
            Err("ERR SCRIPT FLUSH inside MULTI is not allowed".into())
        }
        (b"flush", ..=1) if arguments.iter().all(|mode| is(mode, "ASYNC") || is(mode, "SYNC")) => {
            library::flush(plan).map(|()| ReplyFormat::Ok)
        }
        (b"flush", _) => Err("ERR SCRIPT FLUSH only support SYNC|ASYNC option".into()),
        // Every script ends by itself within milliseconds.
        (b"kill", 0) => Err("NOTBUSY No scripts in execution right now.".into()),
        (b"load" | b"exists" | b"kill", _) => {
            Err(Error::arity(&format!("script|{}", name.escape_ascii())))
        }
        _ => Err(Error::unknown_subcommand("SCRIPT", &name)),
    }
}
