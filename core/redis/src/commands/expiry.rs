//! Expiry times. Each becomes absolute here, by the agreed wall time, before any shard sees it.

use tallyport_model::step::{Conditions, Lifetime, Op, ReadOp, UnixMillis, WriteOp};

use super::command::{
    Command, Keys,
    Run::{Read, Write},
};
use crate::{
    error::{Error, Result},
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, integer, is},
};

const SECONDS: &str = "key seconds [NX | XX] [GT | LT]";
const MILLISECONDS: &str = "key milliseconds [NX | XX] [GT | LT]";

pub const COMMANDS: &[Command] = &[
    Command::new("expire", -3, Keys::First, Write(|words, plan| expire("expire", EX, words, plan)))
        .doc(SECONDS, "Makes a key expire after some seconds."),
    Command::new(
        "pexpire",
        -3,
        Keys::First,
        Write(|words, plan| expire("pexpire", PX, words, plan)),
    )
    .doc(MILLISECONDS, "Makes a key expire after some milliseconds."),
    Command::new(
        "expireat",
        -3,
        Keys::First,
        Write(|words, plan| expire("expireat", EXAT, words, plan)),
    )
    .doc(SECONDS, "Makes a key expire at a Unix time."),
    Command::new(
        "pexpireat",
        -3,
        Keys::First,
        Write(|words, plan| expire("pexpireat", PXAT, words, plan)),
    )
    .doc(MILLISECONDS, "Makes a key expire at a Unix time in milliseconds."),
    Command::new("persist", 2, Keys::First, Write(persist)).doc("key", "Keeps a key for ever."),
    Command::new("ttl", 2, Keys::First, Read(|key, plan| tell(EX, key, plan)))
        .doc("key", "Returns the seconds that a key has left."),
    Command::new("pttl", 2, Keys::First, Read(|key, plan| tell(PX, key, plan)))
        .doc("key", "Returns the milliseconds that a key has left."),
    Command::new("expiretime", 2, Keys::First, Read(|key, plan| tell(EXAT, key, plan)))
        .doc("key", "Returns the Unix time at which a key expires."),
    Command::new("pexpiretime", 2, Keys::First, Read(|key, plan| tell(PXAT, key, plan)))
        .doc("key", "Returns the Unix time in milliseconds at which a key expires."),
];

/// A time far beyond any clock's reading. A lifetime must not overflow even if it counts from then.
const LATEST_ORIGIN: UnixMillis = 1 << 48;

/// A way to give a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Unit {
    millis: i64,
    from_now: bool,
}

pub const EX: Unit = Unit { millis: 1000, from_now: true };
pub const PX: Unit = Unit { millis: 1, from_now: true };
pub const EXAT: Unit = Unit { millis: 1000, from_now: false };
pub const PXAT: Unit = Unit { millis: 1, from_now: false };

impl Unit {
    pub fn named(option: &[u8]) -> Option<Unit> {
        let units = [("EX", EX), ("PX", PX), ("EXAT", EXAT), ("PXAT", PXAT)];
        units.into_iter().find(|(name, _)| is(option, name)).map(|(_, unit)| unit)
    }

    /// For `SET` and its relatives, which take only positive times.
    pub fn positive(self, command: &str, amount: &[u8], plan: &mut Plan) -> Result<Lifetime> {
        match integer(amount)? {
            amount @ 1.. => self.lifetime(command, amount, plan),
            _ => Err(invalid(command)),
        }
    }

    pub fn lifetime(self, command: &str, amount: i64, plan: &mut Plan) -> Result<Lifetime> {
        let millis = amount.checked_mul(self.millis).ok_or_else(|| invalid(command))?;
        // The time is not known as a block is queued, and a later refusal would use up its ID.
        if self.from_now && millis.checked_add(LATEST_ORIGIN).is_none() {
            return Err(invalid(command));
        }
        let origin = if self.from_now { plan.origin_of_lifetime()? } else { 0 };
        let at = millis.checked_add(origin).ok_or_else(|| invalid(command))?;
        Ok(match self.from_now {
            // This is over whatever the time is, so no clock need confirm it.
            true if millis <= 0 => Lifetime::Over(0),
            false if at <= plan.now()?[0] => Lifetime::Over(at),
            _ => Lifetime::Until(at),
        })
    }

    fn origin(self, plan: &mut Plan) -> Result<UnixMillis> {
        match self.from_now {
            true if plan.may_date_reply => plan.origin_of_lifetime(),
            true => Ok(plan.now()?[1]),
            false => Ok(0),
        }
    }
}

/// Changes the expiry of a key that exists.
pub fn change(lifetime: Lifetime, only: Conditions) -> Op {
    Op::WriteOp { field: None, edit: Box::new(WriteOp::Expire { lifetime, only }) }
}

pub fn removal() -> Op {
    change(Lifetime::Forever, Conditions { expiring: Some(true), later: None })
}

fn invalid(command: &str) -> Error {
    format!("ERR invalid expire time in '{command}' command").into()
}

fn expire(command: &str, unit: Unit, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (options, names) = (arguments.skip(2), ["NX", "XX", "GT", "LT"]);
    if let Some(odd) = options.iter().find(|option| !names.iter().any(|name| is(option, name))) {
        let odd = odd[..odd.len().min(128)].escape_ascii();
        return Err(format!("ERR Unsupported option {odd}").into());
    }
    let [nx, xx, gt, lt] = names.map(|name| options.iter().any(|option| is(option, name)));
    if nx && (xx || gt || lt) {
        return Err("ERR NX and XX, GT or LT options at the same time are not compatible".into());
    }
    if gt && lt {
        return Err("ERR GT and LT options at the same time are not compatible".into());
    }
    let only = Conditions { expiring: (nx || xx).then_some(xx), later: (gt || lt).then_some(gt) };
    let lifetime = unit.lifetime(command, integer(&arguments[1])?, plan)?;
    plan.ask(&arguments[0], change(lifetime, only))?;
    Ok(ReplyFormat::Value)
}

fn persist(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], removal())?;
    Ok(ReplyFormat::Value)
}

fn tell(unit: Unit, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], Op::ReadOp(ReadOp::Expiry))?;
    Ok(ReplyFormat::Expiry { origin: unit.origin(plan)?, unit: unit.millis })
}
