//! `TXN`'s clauses. Each becomes one step, in one pass that also takes the fingerprint.
//!
//! A clause's keyword fixes how many words follow it, so no value is ever mistaken for a keyword.

use tallyport_model::{
    Blob,
    request::IdempotencyKey,
    step::{Op, Step, Test},
};

use crate::{
    error::{Error, Limit, Result, quote},
    limits::MAX_CLAUSES,
    plan::{Fingerprint, Plan, transaction_id},
    resp::{Arguments, is},
};

pub const SYNTAX: &str = "id (\
    IF key (EXISTS | ABSENT | (EQ | NE | LT | LE | GT | GE) value) | \
    HIF key field (EXISTS | ABSENT | (EQ | NE | LT | LE | GT | GE) value) | \
    SET key value | DEL key | ADD key n | GET key | \
    HSET key field value | HDEL key field | HADD key field n | HGET key field)...";

/// What a clause does, and whether to a field.
const CLAUSES: [(&str, (Verb, bool)); 10] = [
    ("IF", (Verb::If, false)),
    ("ADD", (Verb::Add, false)),
    ("SET", (Verb::Set, false)),
    ("GET", (Verb::Get, false)),
    ("DEL", (Verb::Delete, false)),
    ("HIF", (Verb::If, true)),
    ("HADD", (Verb::Add, true)),
    ("HSET", (Verb::Set, true)),
    ("HGET", (Verb::Get, true)),
    ("HDEL", (Verb::Delete, true)),
];

const TESTS: [(&str, ReadTest); 8] = [
    ("EXISTS", |_| Ok(Test::Exists)),
    ("ABSENT", |_| Ok(Test::Absent)),
    ("GE", |words| words.integer().map(Test::AtLeast)),
    ("GT", |words| words.integer().map(Test::Greater)),
    ("LE", |words| words.integer().map(Test::AtMost)),
    ("LT", |words| words.integer().map(Test::Less)),
    ("EQ", |words| words.blob().map(Test::Equal)),
    ("NE", |words| words.blob().map(Test::NotEqual)),
];

type ReadTest = fn(&mut Words) -> Result<Test>;

#[derive(Clone, Copy)]
enum Verb {
    If,
    Add,
    Set,
    Get,
    Delete,
}

pub fn compile(arguments: Arguments) -> Result<(Vec<Step>, IdempotencyKey)> {
    let id = transaction_id(&arguments[0])?;
    let mut words = Words { rest: arguments.skip(1), clause: 0, fingerprint: Default::default() };
    // Nearly every clause has three words or more, so this is nearly always the only allocation.
    let steps = Vec::with_capacity(MAX_CLAUSES.min(arguments.len() / 3 + 1));
    let mut plan = Plan { steps, ..Plan::default() };
    while !words.rest.is_empty() {
        if plan.steps.len() == MAX_CLAUSES {
            return Err(Limit::Clauses.into());
        }
        words.clause += 1;
        plan.position = words.clause;
        clause(&mut words, &mut plan)?;
    }
    Ok((plan.steps, IdempotencyKey { id, fingerprint: words.fingerprint.0, memo: Blob::default() }))
}

/// Finds the keys that the clauses name, without compiling them. It stops at a malformed clause.
pub fn find_keys<'a>(arguments: Arguments<'a>, keys: &mut Vec<&'a [u8]>) -> Option<()> {
    let mut place = 1;
    while let Some(word) = arguments.get(place) {
        let &(_, (verb, on_field)) =
            CLAUSES.iter().find(|(name, _)| word.eq_ignore_ascii_case(name.as_bytes()))?;
        let key = arguments.get(place + 1)?;
        if keys.last() != Some(&key) {
            keys.push(key);
        }
        place += 2 + usize::from(on_field);
        place += match verb {
            Verb::Get | Verb::Delete => 0,
            Verb::Add | Verb::Set => 1,
            // Every comparison's name has two letters, and the other tests take no operand.
            Verb::If => 1 + usize::from(arguments.get(place)?.len() == 2),
        };
    }
    Some(())
}

fn clause(words: &mut Words, plan: &mut Plan) -> Result {
    let (verb, on_field) = words.keyword(&CLAUSES)?;
    let key = words.operand()?;
    let field = if on_field { Some(words.blob()?) } else { None };
    let op = match verb {
        Verb::Get => return plan.ask(key, Op::Get { field }),
        Verb::If => Op::Guard { field, test: words.keyword(&TESTS)?(words)? },
        Verb::Add => Op::Add { field, amount: words.integer()? },
        Verb::Set => Op::Set { field, value: words.blob()? },
        Verb::Delete => Op::Delete { field },
    };
    plan.apply(key, op)
}

/// The words still to be read, and a fingerprint of those that have been.
struct Words<'a> {
    rest: Arguments<'a>,
    clause: u32,
    fingerprint: Fingerprint,
}

impl<'a> Words<'a> {
    fn take(&mut self) -> Result<&'a [u8]> {
        let word = self.rest.get(0).ok_or_else(|| self.fault("wrong number of arguments"))?;
        self.rest = self.rest.skip(1);
        Ok(word)
    }

    fn keyword<T: Copy>(&mut self, choices: &[(&str, T)]) -> Result<T> {
        let word = self.take()?;
        let Some((keyword, meaning)) = choices.iter().find(|(keyword, _)| is(word, keyword)) else {
            let keywords: Vec<_> = choices.iter().map(|(keyword, _)| *keyword).collect();
            let (word, keywords) = (quote(word), keywords.join(", "));
            return Err(self.fault(&format!("syntax error: {word} is not one of {keywords}")));
        };
        self.fingerprint.add(keyword);
        Ok(*meaning)
    }

    fn operand(&mut self) -> Result<&'a [u8]> {
        self.take().inspect(|word| self.fingerprint.add(word))
    }

    fn blob(&mut self) -> Result<Blob> {
        self.operand().map(Blob::new)
    }

    fn integer(&mut self) -> Result<i64> {
        tallyport_model::integer(&self.blob()?)
            .ok_or_else(|| self.fault("value is not an integer or out of range"))
    }

    #[cold]
    fn fault(&self, what: &str) -> Error {
        format!("ERR {what} (TXN clause {})", self.clause).into()
    }
}
