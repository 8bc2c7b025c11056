//! `TXN`'s clauses. Each but a note becomes one step, in one pass that also takes the fingerprint.
//!
//! A clause's keyword, or a count, fixes how many words follow it, so no value is ever mistaken for a keyword.

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind, SortedSet,
        list::ListStep,
        sorted_set::{Only, Score, ScoreTest, SortedSetStep},
    },
    request::IdempotencyKey,
    step::{Conditions, Lifetime, Op, OpRef, ReadOp, TestRef},
};

use super::{
    expiry::{self, Unit},
    keywords::Keywords,
    scripts::{Invocation, split_keys},
    sets,
};
use crate::{
    error::{Error, Limit, Result, quote},
    limits::{MAX_CLAUSES, MAX_NOTE_BYTES, MAX_TXN_SCRIPT_WEIGHT},
    plan::{Fingerprint, Plan, transaction_id},
    reply::outcome,
    resp::{Arguments, natural},
    script_cache::{Sha, identity},
};

pub const SYNTAX: &str = "id (\
    IF key (EXISTS | ABSENT | (EQ | NE | LT | LE | GT | GE) value) | \
    HIF key field (EXISTS | ABSENT | (EQ | NE | LT | LE | GT | GE) value) | \
    SET key value | DEL key | ADD key n | GET key | \
    HSET key field value | HDEL key field | HADD key field n | HGET key field | \
    SIF key member (EXISTS | ABSENT) | SADD key member | SREM key member | \
    ZIF key member (EXISTS | ABSENT | (EQ | NE | LT | LE | GT | GE) score) | \
    ZADD key score member | ZINCRBY key increment member | ZREM key member | ZSCORE key member | \
    RPUSH key element | \
    (EXPIRE | EXPIREAT) key seconds | (PEXPIRE | PEXPIREAT) key milliseconds | PERSIST key | \
    (EVAL script | EVALSHA sha) numkeys [key...] numargs [argument...] | \
    NOTE text)...";

/// What a clause does, and whether it names a field or a member.
static CLAUSES: Keywords<(Verb, bool), 27> = Keywords::new([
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
    ("SIF", (Verb::IfMember, true)),
    ("SADD", (Verb::OnSet(sets::insert), true)),
    ("SREM", (Verb::OnSet(sets::remove), true)),
    ("ZIF", (Verb::IfScore, true)),
    ("ZADD", (Verb::SetScore, true)),
    ("ZINCRBY", (Verb::AddScore, true)),
    ("ZREM", (Verb::RemoveScore, true)),
    ("ZSCORE", (Verb::GetScore, true)),
    ("RPUSH", (Verb::Append, false)),
    ("EXPIRE", (Verb::Expire(expiry::EX), false)),
    ("PEXPIRE", (Verb::Expire(expiry::PX), false)),
    ("EXPIREAT", (Verb::Expire(expiry::EXAT), false)),
    ("PEXPIREAT", (Verb::Expire(expiry::PXAT), false)),
    ("PERSIST", (Verb::Persist, false)),
    ("NOTE", (Verb::Note, false)),
    ("EVAL", (Verb::Eval { is_by_sha: false }, false)),
    ("EVALSHA", (Verb::Eval { is_by_sha: true }, false)),
]);

static TESTS: Keywords<Test, 8> = Keywords::new([
    ("EXISTS", Test::Exists),
    ("ABSENT", Test::Absent),
    ("GE", Test::Bound(TestRef::AtLeast)),
    ("GT", Test::Bound(TestRef::Greater)),
    ("LE", Test::Bound(TestRef::AtMost)),
    ("LT", Test::Bound(TestRef::Less)),
    ("EQ", Test::Equal),
    ("NE", Test::NotEqual),
]);

static MEMBER_TESTS: Keywords<bool, 2> = Keywords::new([("EXISTS", true), ("ABSENT", false)]);

static SCORE_TESTS: Keywords<ReadScoreTest, 8> = Keywords::new([
    ("EXISTS", |_| Ok(ScoreTest::Exists)),
    ("ABSENT", |_| Ok(ScoreTest::Absent)),
    ("GE", |words| words.score().map(ScoreTest::AtLeast)),
    ("GT", |words| words.score().map(ScoreTest::Greater)),
    ("LE", |words| words.score().map(ScoreTest::AtMost)),
    ("LT", |words| words.score().map(ScoreTest::Less)),
    ("EQ", |words| words.score().map(ScoreTest::Equal)),
    ("NE", |words| words.score().map(ScoreTest::NotEqual)),
]);

type ReadScoreTest = fn(&mut Words) -> Result<ScoreTest>;

#[derive(Clone, Copy)]
enum Test {
    Exists,
    Absent,
    Bound(fn(i64) -> TestRef<'static>),
    Equal,
    NotEqual,
}

#[derive(Clone, Copy)]
enum Verb {
    If,
    Add,
    Set,
    Get,
    Delete,
    IfMember,
    OnSet(fn(Blob) -> Op),
    IfScore,
    SetScore,
    AddScore,
    RemoveScore,
    GetScore,
    Append,
    Expire(Unit),
    Persist,
    Note,
    Eval { is_by_sha: bool },
}

/// What a `TXN` comes to, besides its steps.
pub struct Compiled {
    pub idempotency_key: IdempotencyKey,
    /// Whether its expiries are placeholders, so that it must be compiled again once the time is known.
    pub needs_time: bool,
    /// A script too is compiled only then.
    pub has_script: bool,
    pub has_too_much_source: bool,
}

pub fn compile(arguments: Arguments, plan: &mut Plan) -> Result<Compiled> {
    let id = transaction_id(&arguments[0])?;
    let mut words = Words {
        rest: arguments.skip(1),
        clause: 0,
        fingerprint: Default::default(),
        memo: Blob::default(),
        needs_time: false,
        has_script: false,
        texts: Vec::new(),
        weight: 0,
    };
    while !words.rest.is_empty() {
        if words.clause as usize == MAX_CLAUSES {
            return Err(Limit::Clauses.into());
        }
        words.clause += 1;
        plan.position = words.clause;
        clause(&mut words, plan)?;
    }
    let idempotency_key = IdempotencyKey { id, fingerprint: words.fingerprint.0, memo: words.memo };
    Ok(Compiled {
        idempotency_key,
        needs_time: words.needs_time,
        has_script: words.has_script,
        has_too_much_source: words.weight > MAX_TXN_SCRIPT_WEIGHT,
    })
}

/// The ID of a `TXN` that needs no read phase.
#[inline]
pub fn compile_at_once(arguments: Arguments, plan: &mut Plan) -> Result<IdempotencyKey> {
    match compile(arguments, plan)? {
        Compiled { idempotency_key, needs_time: false, has_script: false, .. } => {
            Ok(idempotency_key)
        }
        _ => Err(Error::Deferred),
    }
}

/// Finds the keys that the clauses name, without compiling them. It stops at a malformed clause.
pub fn find_keys<'a>(arguments: Arguments<'a>, keys: &mut Vec<&'a [u8]>) -> Option<()> {
    let mut place = 1;
    while let Some(word) = arguments.get(place) {
        let &(_, (verb, on_field)) = CLAUSES.find(word)?;
        if let Verb::Eval { .. } = verb {
            let (declared, rest) = split_keys(arguments.skip(place + 1)).ok()?;
            keys.extend(declared.iter());
            place =
                (arguments.len() - rest.len() + 1).checked_add(natural(rest.get(0)?)? as usize)?;
            continue;
        }
        let key = arguments.get(place + 1)?;
        if keys.last() != Some(&key) && !matches!(verb, Verb::Note) {
            keys.push(key);
        }
        place += 2 + usize::from(on_field);
        place += match verb {
            Verb::Get | Verb::Delete | Verb::Persist | Verb::Note | Verb::Eval { .. } => 0,
            Verb::OnSet(_) | Verb::RemoveScore | Verb::GetScore => 0,
            Verb::Add | Verb::Set | Verb::SetScore | Verb::AddScore => 1,
            Verb::Append | Verb::Expire(_) => 1,
            // Every comparison's name has two letters, and the other tests take no operand.
            Verb::If | Verb::IfMember | Verb::IfScore => {
                1 + usize::from(arguments.get(place)?.len() == 2)
            }
        };
    }
    Some(())
}

#[inline(always)]
fn clause(words: &mut Words, plan: &mut Plan) -> Result {
    let (verb, on_field) = words.keyword(&CLAUSES)?;
    if let Verb::Eval { is_by_sha } = verb {
        return words.script(is_by_sha, plan);
    }
    let key = words.operand()?;
    let (Verb::Get | Verb::If | Verb::Add | Verb::Set | Verb::Delete) = verb else {
        return rare_clause(verb, key, words, plan);
    };
    let field = if on_field { Some(words.operand()?) } else { None };
    let op = match verb {
        Verb::If => OpRef::Guard { field, test: words.test()? },
        Verb::Add => OpRef::Add { field, amount: words.integer()? },
        Verb::Set => OpRef::Set { field, value: words.operand()? },
        Verb::Delete => OpRef::Delete { field },
        _ => OpRef::Get { field },
    };
    plan.push(key, op, matches!(verb, Verb::Get))
}

/// The rest of a clause that is not on a string or a hash.
#[inline(never)]
fn rare_clause(verb: Verb, key: &[u8], words: &mut Words, plan: &mut Plan) -> Result {
    let only = Only::default();
    let op = match verb {
        Verb::IfMember => Op::ReadOp(ReadOp::MemberGuard {
            member: words.member()?,
            exists: words.keyword(&MEMBER_TESTS)?,
        }),
        Verb::OnSet(op) => op(words.member()?),
        Verb::IfScore => SortedSet::op(&SortedSetStep::Guard(
            words.member()?,
            words.keyword(&SCORE_TESTS)?(words)?,
        )),
        Verb::SetScore => {
            let members = vec![(words.score()?, words.member()?)];
            SortedSet::op(&SortedSetStep::Add { members, only, counts_changes: false })
        }
        Verb::AddScore => {
            let (amount, member) = (words.score()?, words.member()?);
            SortedSet::op(&SortedSetStep::Increment { member, amount, only })
        }
        Verb::RemoveScore => SortedSet::op(&SortedSetStep::Remove(vec![words.member()?])),
        Verb::GetScore => {
            return plan.ask(key, SortedSet::op(&SortedSetStep::Score(words.member()?)));
        }
        Verb::Append => List::op(&ListStep::Append(words.operand()?.into())),
        Verb::Expire(unit) => expiry::change(words.lifetime(unit, plan)?, Conditions::default()),
        Verb::Persist => expiry::removal(),
        Verb::Note => return words.note(key),
        Verb::Get | Verb::If | Verb::Add | Verb::Set | Verb::Delete | Verb::Eval { .. } => {
            unreachable!("its clause has been compiled")
        }
    };
    plan.apply(key, op)
}

/// The words still to be read, and a fingerprint of those that have been.
struct Words<'a> {
    rest: Arguments<'a>,
    clause: u32,
    fingerprint: Fingerprint,
    memo: Blob,
    needs_time: bool,
    has_script: bool,
    /// The different scripts that have come as text, and what they weigh together.
    texts: Vec<Sha>,
    weight: usize,
}

impl<'a> Words<'a> {
    #[inline(always)]
    fn take(&mut self) -> Result<&'a [u8]> {
        match self.rest.take_first() {
            Some(word) => Ok(word),
            None => Err(self.fault("wrong number of arguments")),
        }
    }

    #[inline(always)]
    fn keyword<T: Copy, const COUNT: usize>(&mut self, keywords: &Keywords<T, COUNT>) -> Result<T> {
        let word = self.take()?;
        let Some(&(keyword, meaning)) = keywords.find(word) else {
            return Err(self.unknown(word, &mut keywords.choices.iter().map(|it| it.0)));
        };
        // A resend may name its script in the other way.
        self.fingerprint.add(if keyword == "EVALSHA" { "EVAL" } else { keyword });
        Ok(meaning)
    }

    #[inline(always)]
    fn operand(&mut self) -> Result<&'a [u8]> {
        let word = self.take()?;
        self.fingerprint.add(word);
        Ok(word)
    }

    #[inline(always)]
    fn integer(&mut self) -> Result<i64> {
        match tallyport_model::integer(self.operand()?) {
            Some(integer) => Ok(integer),
            None => Err(self.fault("value is not an integer or out of range")),
        }
    }

    #[inline(always)]
    fn test(&mut self) -> Result<TestRef<'a>> {
        Ok(match self.keyword(&TESTS)? {
            Test::Exists => TestRef::Exists,
            Test::Absent => TestRef::Absent,
            Test::Bound(test) => test(self.integer()?),
            Test::Equal => TestRef::Equal(self.operand()?),
            Test::NotEqual => TestRef::NotEqual(self.operand()?),
        })
    }

    fn member(&mut self) -> Result<Blob> {
        sets::member(self.operand()?)
    }

    fn score(&mut self) -> Result<Score> {
        Score::parse(self.operand()?).ok_or_else(|| self.fault("value is not a valid float"))
    }

    /// Without the time it goes on, since a later clause may be malformed and must leave the ID unused.
    fn lifetime(&mut self, unit: Unit, plan: &mut Plan) -> Result<Lifetime> {
        let lifetime = unit.lifetime("txn", self.integer()?, plan);
        self.needs_time |= lifetime == Err(Error::Deferred);
        if lifetime == Err(Error::Deferred) { Ok(Lifetime::Unchanged) } else { lifetime }
    }

    /// Until the time is known, a script only names its keys.
    #[inline(never)]
    fn script(&mut self, is_by_sha: bool, plan: &mut Plan) -> Result {
        let mut script = Invocation::parse(self.rest, is_by_sha)?;
        let (rest, count) = (script.arguments, script.arguments.get(0).and_then(natural));
        let count = count.filter(|&count| count < rest.len() as u64);
        let count =
            count.ok_or_else(|| self.fault("numargs is not a count of the words after it"))?;
        script.arguments = rest.skip(1).first(count as usize);
        let source = self.take()?;
        let sha = identity(source, is_by_sha);
        self.fingerprint.add(sha);
        if !is_by_sha && !self.texts.contains(&sha) {
            self.texts.push(sha);
            self.weight += tallyport_lua::weight(source);
        }
        while self.rest.len() >= rest.len() - count as usize {
            self.operand()?;
        }
        self.has_script = true;
        match plan.read_phase {
            Some(_) => script.compile(true, plan).map(drop),
            None => script.declare(0, true, plan),
        }
    }

    fn note(&mut self, text: &[u8]) -> Result {
        if !self.memo.is_empty() {
            return Err(self.fault("a transaction can have only one NOTE"));
        }
        if text.len() > MAX_NOTE_BYTES {
            return Err(self.fault(&format!("note too large: the limit is {MAX_NOTE_BYTES} bytes")));
        }
        self.memo = outcome::memo_of_note(text);
        Ok(())
    }

    #[cold]
    fn unknown(&self, word: &[u8], keywords: &mut dyn Iterator<Item = &str>) -> Error {
        let (word, keywords) = (quote(word), Vec::from_iter(keywords).join(", "));
        self.fault(&format!("syntax error: {word} is not one of {keywords}"))
    }

    #[cold]
    fn fault(&self, what: &str) -> Error {
        format!("ERR {what} (TXN clause {})", self.clause).into()
    }
}
