//! The scripts that clients send, and what each means. The meanings share no code with the interpreter.
//!
//! Each script works on two keys. The second is declared, or else is its last argument. Before that come
//! a field of each key, which may be empty, an amount, and how many turns of a loop to waste.

use tallyport_model::{
    Blob, integer,
    step::{Op, Output, Reason},
};

/// Moves an amount, and then sometimes fails. It looks at the first sum, and not at the second.
pub const PAY: &str = "
    local to, left = KEYS[2] or ARGV[5]
    for turn = 1, tonumber(ARGV[4]) do end
    if ARGV[1] == '' then left = redis.call('DECRBY', KEYS[1], ARGV[3])
    else left = redis.call('HINCRBY', KEYS[1], ARGV[1], -ARGV[3]) end
    if ARGV[2] == '' then redis.call('INCRBY', to, ARGV[3])
    else redis.call('HINCRBY', to, ARGV[2], ARGV[3]) end
    if left % 4 == 0 then error('the sum is out of range, or a limit has been passed') end
    return left % 1024";

/// Swaps two strings, of which the second may be missing. It catches the error of any other type.
pub const SWAP: &str = "
    local to, first = KEYS[2] or ARGV[5], redis.pcall('GET', KEYS[1])
    if type(first) ~= 'string' then return 0 end
    local second = redis.pcall('GET', to)
    if type(second) == 'table' then return 1 end
    redis.call('SET', to, first)
    if second then redis.call('SET', KEYS[1], second) else redis.call('DEL', KEYS[1]) end
    return 2 + #first + redis.call('EXISTS', KEYS[1])";

/// Says which of the keys exist.
pub const LOOK: &str = "
    for turn = 1, tonumber(ARGV[4]) do end
    return 2 * redis.call('EXISTS', KEYS[1]) + redis.call('EXISTS', KEYS[2] or ARGV[5])";

pub const ARGUMENTS: usize = 5;

/// What a script returns, given its declared keys, its arguments and a way to run a step.
pub fn run(
    source: &[u8],
    keys: &[Blob],
    arguments: &[Blob],
    mut step: impl FnMut(&Blob, Op) -> Result<Output, Reason>,
) -> Result<i64, Reason> {
    let (from, to) = (&keys[0], keys.get(1).unwrap_or(&arguments[4]));
    let field = |place: usize| Some(arguments[place].clone()).filter(|name| !name.is_empty());
    let number = |output| if let Output::Integer(it) = output { it } else { panic!("{output:?}") };
    if source == LOOK.as_bytes() {
        let [from, to] = [from, to].map(|key| step(key, Op::Exists { field: None }).map(number));
        return Ok(2 * from? + to?);
    }
    if source == PAY.as_bytes() {
        let amount = integer(&arguments[2]).expect("the workload sends a number here");
        let left = number(step(from, Op::Add { field: field(0), amount: -amount })?) as f64;
        step(to, Op::Add { field: field(1), amount })?;
        return if left % 4.0 == 0.0 {
            Err(Reason::Error)
        } else {
            Ok(left.rem_euclid(1024.0) as i64)
        };
    }
    let Ok(Output::String(first)) = step(from, Op::Get { field: None }) else { return Ok(0) };
    let Ok(second) = step(to, Op::Get { field: None }) else { return Ok(1) };
    step(to, Op::Set { field: None, value: first.clone() })?;
    match second {
        Output::String(value) => step(from, Op::Set { field: None, value })?,
        _ => step(from, Op::Delete { field: None })?,
    };
    Ok(2 + first.len() as i64 + number(step(from, Op::Exists { field: None })?))
}
