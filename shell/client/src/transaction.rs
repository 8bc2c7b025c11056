//! Builds a `TXN` command and reads its final reply.

use std::time::{Duration, SystemTime};

use redis::{Cmd, FromRedisValue, ParsingError, ToSingleRedisArg, Value};

/// One transaction under one ID. Clauses run in the order in which they are added.
#[derive(Clone, Debug)]
pub struct Transaction {
    id: String,
    command: Cmd,
}

/// What a guard requires of a value. To the integer tests, a missing value is 0.
#[derive(Clone, Copy, Debug)]
pub enum Test<'a> {
    /// The key or field exists.
    Exists,
    /// The key or field does not exist.
    Absent,
    /// The value is exactly these bytes.
    Equals(&'a [u8]),
    /// The opposite of [`Test::Equals`].
    Differs(&'a [u8]),
    /// The value is an integer less than this.
    Below(i64),
    /// The value is an integer no greater than this.
    AtMost(i64),
    /// The value is an integer greater than this.
    Above(i64),
    /// The value is an integer no less than this.
    AtLeast(i64),
}

/// How a transaction ended. It is durable, and the same for ever from any node.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// All of it happened. There is one value for each read clause.
    Committed(Vec<Value>),
    /// None of it happened or ever will.
    Aborted {
        /// The server's word for the cause.
        reason: String,
        /// The clause at fault, counting from 1, or 0 if no clause is.
        clause: usize,
    },
}

impl Transaction {
    /// A transaction with a fresh ID that lives beside `key`, so that it involves no further shard.
    /// The ID ends in a UUIDv7, which lets an operator retire its outcome one day.
    pub fn near(key: &str) -> Transaction {
        const TAG_BYTES_MAX: usize = 128 - "{}".len() - uuid::fmt::Hyphenated::LENGTH;
        let (tag, uuid) = (hash_tag(key), uuid::Uuid::now_v7());
        let fits = tag.len() <= TAG_BYTES_MAX;
        Transaction::with_id(if fits { format!("{{{tag}}}{uuid}") } else { uuid.to_string() })
    }

    /// A transaction under an ID of your own, such as an order number: 1 to 128 bytes.
    pub fn with_id(id: impl Into<String>) -> Transaction {
        let (id, mut command) = (id.into(), redis::cmd("TXN"));
        command.arg(&id);
        Transaction { id, command }
    }

    /// Store this before running the transaction, to be able to ask for its outcome after a crash.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// The command itself, for sending through any connection of the `redis` crate.
    pub fn command(&self) -> &Cmd {
        &self.command
    }

    /// Adds a guard: the transaction aborts unless the value of `key` passes `test`.
    pub fn require(self, key: &str, test: Test) -> Transaction {
        self.with(("IF", key)).with_test(test)
    }

    /// Adds a guard on one field of a hash.
    pub fn require_field(self, key: &str, field: &str, test: Test) -> Transaction {
        self.with(("HIF", key, field)).with_test(test)
    }

    /// Sets a key to a string.
    pub fn set(self, key: &str, value: impl ToSingleRedisArg) -> Transaction {
        self.with(("SET", key, value))
    }

    /// Deletes a key.
    pub fn del(self, key: &str) -> Transaction {
        self.with(("DEL", key))
    }

    /// Adds to an integer. A missing key counts as 0.
    pub fn add(self, key: &str, amount: i64) -> Transaction {
        self.with(("ADD", key, amount))
    }

    /// Reads a key, as the earlier clauses left it. The value comes in [`Outcome::Committed`].
    pub fn get(self, key: &str) -> Transaction {
        self.with(("GET", key))
    }

    /// Sets one field of a hash.
    pub fn hset(self, key: &str, field: &str, value: impl ToSingleRedisArg) -> Transaction {
        self.with(("HSET", key, field, value))
    }

    /// Deletes one field of a hash.
    pub fn hdel(self, key: &str, field: &str) -> Transaction {
        self.with(("HDEL", key, field))
    }

    /// Adds to an integer field of a hash. A missing field counts as 0.
    pub fn hadd(self, key: &str, field: &str, amount: i64) -> Transaction {
        self.with(("HADD", key, field, amount))
    }

    /// Reads one field of a hash. The value comes in [`Outcome::Committed`].
    pub fn hget(self, key: &str, field: &str) -> Transaction {
        self.with(("HGET", key, field))
    }

    /// Adds a guard on a member of a set, which takes only [`Test::Exists`] or [`Test::Absent`].
    pub fn require_member(self, key: &str, member: &str, test: Test) -> Transaction {
        self.with(("SIF", key, member)).with_test(test)
    }

    /// Adds a member to a set.
    pub fn sadd(self, key: &str, member: &str) -> Transaction {
        self.with(("SADD", key, member))
    }

    /// Removes a member from a set.
    pub fn srem(self, key: &str, member: &str) -> Transaction {
        self.with(("SREM", key, member))
    }

    /// Adds a guard on a member's score in a sorted set. Every comparison is of numbers.
    pub fn require_score(self, key: &str, member: &str, test: Test) -> Transaction {
        self.with(("ZIF", key, member)).with_test(test)
    }

    /// Gives a member of a sorted set its score.
    pub fn zadd(self, key: &str, score: f64, member: &str) -> Transaction {
        self.with(("ZADD", key, score, member))
    }

    /// Adds to a member's score. A missing one counts as 0.
    pub fn zincrby(self, key: &str, amount: f64, member: &str) -> Transaction {
        self.with(("ZINCRBY", key, amount, member))
    }

    /// Removes a member from a sorted set.
    pub fn zrem(self, key: &str, member: &str) -> Transaction {
        self.with(("ZREM", key, member))
    }

    /// Reads a member's score. The value comes in [`Outcome::Committed`].
    pub fn zscore(self, key: &str, member: &str) -> Transaction {
        self.with(("ZSCORE", key, member))
    }

    /// Appends to a list. It returns nothing, so many transactions can do it at once.
    pub fn rpush(self, key: &str, element: impl ToSingleRedisArg) -> Transaction {
        self.with(("RPUSH", key, element))
    }

    /// Gives a key a lifetime, in whole milliseconds. Put it after the clause that makes the key.
    pub fn expire(self, key: &str, lifetime: Duration) -> Transaction {
        self.with(("PEXPIRE", key, lifetime.as_millis().to_string()))
    }

    /// Makes a key expire at a time.
    pub fn expire_at(self, key: &str, at: SystemTime) -> Transaction {
        let since = at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.with(("PEXPIREAT", key, since.as_millis().to_string()))
    }

    /// Takes away a key's lifetime.
    pub fn persist(self, key: &str) -> Transaction {
        self.with(("PERSIST", key))
    }

    /// Runs a script. What it returns comes in [`Outcome::Committed`].
    pub fn eval(self, script: &str, keys: &[&str], arguments: &[&str]) -> Transaction {
        self.with(("EVAL", script, keys.len(), keys, arguments.len(), arguments))
    }

    /// Runs a script that has been loaded.
    pub fn eval_sha(self, sha: &str, keys: &[&str], arguments: &[&str]) -> Transaction {
        self.with(("EVALSHA", sha, keys.len(), keys, arguments.len(), arguments))
    }

    /// Says what the transaction is for, which history shows. A transaction can have one.
    pub fn note(self, text: &str) -> Transaction {
        self.with(("NOTE", text))
    }

    fn with_test(self, test: Test) -> Transaction {
        match test {
            Test::Exists => self.with("EXISTS"),
            Test::Absent => self.with("ABSENT"),
            Test::Equals(bytes) => self.with(("EQ", bytes)),
            Test::Differs(bytes) => self.with(("NE", bytes)),
            Test::Below(bound) => self.with(("LT", bound)),
            Test::AtMost(bound) => self.with(("LE", bound)),
            Test::Above(bound) => self.with(("GT", bound)),
            Test::AtLeast(bound) => self.with(("GE", bound)),
        }
    }

    fn with(mut self, words: impl redis::ToRedisArgs) -> Transaction {
        self.command.arg(words);
        self
    }
}

impl Outcome {
    /// Whether the transaction took effect.
    pub fn is_committed(&self) -> bool {
        matches!(self, Outcome::Committed(_))
    }
}

impl FromRedisValue for Outcome {
    fn from_redis_value(reply: Value) -> Result<Outcome, ParsingError> {
        let is = |word: &Value, expected: &str| {
            String::from_redis_value_ref(word).is_ok_and(|word| word == expected)
        };
        match reply.as_sequence() {
            Some([word, Value::Array(values)]) if is(word, "committed") => {
                Ok(Outcome::Committed(values.clone()))
            }
            Some([word, reason, clause]) if is(word, "aborted") => Ok(Outcome::Aborted {
                reason: String::from_redis_value_ref(reason)?,
                clause: usize::from_redis_value_ref(clause)?,
            }),
            _ => Err(format!("not an outcome: {reply:?}").into()),
        }
    }
}

/// The part of a key that decides where it lives, by Redis Cluster's rule.
fn hash_tag(key: &str) -> &str {
    let braced = key.split_once('{').and_then(|(_, rest)| rest.split_once('}'));
    braced.map(|(tag, _)| tag).filter(|tag| !tag.is_empty()).unwrap_or(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_clause_has_the_words_that_txn_takes() {
        let (second, id) = (Duration::from_secs(1), Transaction::with_id("id"));
        let all = (id.require_member("s", "m", Test::Absent).sadd("s", "m").srem("s", "n"))
            .require_score("z", "m", Test::AtMost(2))
            .zadd("z", 1.5, "m")
            .zincrby("z", f64::INFINITY, "m")
            .zrem("z", "n")
            .zscore("z", "m")
            .rpush("l", "e")
            .expire("s", second)
            .expire_at("z", SystemTime::UNIX_EPOCH + second)
            .persist("l")
            .eval("src", &["k"], &["a", "b"])
            .eval_sha("sha", &[], &[])
            .note("why");
        let packed = String::from_utf8(all.command().get_packed_command()).unwrap();
        assert_eq!(
            Vec::from_iter(packed.lines().skip(2).step_by(2)).join(" "),
            "TXN id SIF s m ABSENT SADD s m SREM s n ZIF z m LE 2 ZADD z 1.5 m ZINCRBY z inf m ZREM z n \
             ZSCORE z m RPUSH l e PEXPIRE s 1000 PEXPIREAT z 1000 PERSIST l EVAL src 1 k 2 a b \
             EVALSHA sha 0 0 NOTE why"
        );
    }

    #[test]
    fn an_id_lives_beside_its_key_and_fits_the_limit() {
        assert!(Transaction::near("wallet:{ann}").id().starts_with("{ann}"));
        assert!(Transaction::near("stock").id().starts_with("{stock}"));
        assert_eq!(Transaction::near(&"k".repeat(90)).id().len(), 128);
        assert_eq!(Transaction::near(&"k".repeat(91)).id().len(), 36);
        assert_ne!(Transaction::near("stock").id(), Transaction::near("stock").id());
    }
}
