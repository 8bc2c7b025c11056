"""Builds a TXN command and reads its final reply."""

from __future__ import annotations

import secrets
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass

MAX_ID_BYTES = 128
COMPARISONS = {"==": "EQ", "!=": "NE", "<": "LT", "<=": "LE", ">": "GT", ">=": "GE"}

Value = str | bytes | int
Score = int | float


@dataclass(frozen=True)
class Transaction:
    """One transaction under one ID. Clauses run in the order in which they are added.

    `Transaction("order-17")` uses an ID of your own, and `Transaction.near(key)` makes one. Store
    `id` before running it, to be able to ask for its outcome after a crash. Each method returns a
    new transaction, so one that has been sent cannot change.
    """

    id: str
    clauses: tuple[tuple[Value, ...], ...] = ()

    @classmethod
    def near(cls, key: str) -> Transaction:
        """A fresh ID that lives beside `key`, so that it involves no further shard.

        It ends in a UUIDv7, which lets an operator retire its outcome one day.
        """
        unique = uuid7()
        tagged = f"{{{hash_tag(key)}}}{unique}"
        return cls(tagged if len(tagged.encode()) <= MAX_ID_BYTES else unique)

    def command(self) -> list[Value]:
        """The command itself, for sending through any Redis connection."""
        return ["TXN", self.id, *(word for clause in self.clauses for word in clause)]

    def require(self, key: str, test: str, value: Value | None = None) -> Transaction:
        """`test` is "exists" or "absent", or with a value one of == != < <= > >=.

        == and != compare bytes. The others compare integers, and to them a missing value is 0.
        """
        return self._with("IF", key, *guard(test, value))

    def require_field(self, key: str, field: str, test: str, value: Value | None = None) -> Transaction:
        return self._with("HIF", key, field, *guard(test, value))

    def set(self, key: str, value: Value) -> Transaction:
        return self._with("SET", key, value)

    def delete(self, key: str) -> Transaction:
        return self._with("DEL", key)

    def add(self, key: str, amount: int) -> Transaction:
        return self._with("ADD", key, amount)

    def get(self, key: str) -> Transaction:
        return self._with("GET", key)

    def hset(self, key: str, field: str, value: Value) -> Transaction:
        return self._with("HSET", key, field, value)

    def hdel(self, key: str, field: str) -> Transaction:
        return self._with("HDEL", key, field)

    def hadd(self, key: str, field: str, amount: int) -> Transaction:
        return self._with("HADD", key, field, amount)

    def hget(self, key: str, field: str) -> Transaction:
        return self._with("HGET", key, field)

    def require_member(self, key: str, member: Value, test: str) -> Transaction:
        """A guard on a set. `test` is "exists" or "absent"."""
        return self._with("SIF", key, member, *guard(test, None))

    def sadd(self, key: str, member: Value) -> Transaction:
        return self._with("SADD", key, member)

    def srem(self, key: str, member: Value) -> Transaction:
        return self._with("SREM", key, member)

    def require_score(self, key: str, member: Value, test: str, score: Score | None = None) -> Transaction:
        """A guard on a sorted set. It is like `require`, but every comparison is of numbers."""
        return self._with("ZIF", key, member, *guard(test, None if score is None else str(score)))

    def zadd(self, key: str, score: Score, member: Value) -> Transaction:
        return self._with("ZADD", key, str(score), member)

    def zincrby(self, key: str, amount: Score, member: Value) -> Transaction:
        return self._with("ZINCRBY", key, str(amount), member)

    def zrem(self, key: str, member: Value) -> Transaction:
        return self._with("ZREM", key, member)

    def zscore(self, key: str, member: Value) -> Transaction:
        return self._with("ZSCORE", key, member)

    def rpush(self, key: str, element: Value) -> Transaction:
        """Appends to a list, and returns nothing, so that many transactions can do it at once."""
        return self._with("RPUSH", key, element)

    def expire(self, key: str, seconds: int) -> Transaction:
        """Like the next four, it does nothing to a missing key, so put it after the clause that makes the key."""
        return self._with("EXPIRE", key, seconds)

    def pexpire(self, key: str, milliseconds: int) -> Transaction:
        return self._with("PEXPIRE", key, milliseconds)

    def expireat(self, key: str, unix_seconds: int) -> Transaction:
        return self._with("EXPIREAT", key, unix_seconds)

    def pexpireat(self, key: str, unix_milliseconds: int) -> Transaction:
        return self._with("PEXPIREAT", key, unix_milliseconds)

    def persist(self, key: str) -> Transaction:
        return self._with("PERSIST", key)

    def eval(self, script: str, keys: Sequence[str] = (), arguments: Sequence[Value] = ()) -> Transaction:
        """Runs a script. What it returns is one of the outcome's values."""
        return self._with("EVAL", script, *counted(keys), *counted(arguments))

    def evalsha(self, sha: str, keys: Sequence[str] = (), arguments: Sequence[Value] = ()) -> Transaction:
        return self._with("EVALSHA", sha, *counted(keys), *counted(arguments))

    def note(self, text: str) -> Transaction:
        """Says what the transaction is for, which history shows. A transaction can have one."""
        return self._with("NOTE", text)

    def _with(self, *clause: Value) -> Transaction:
        return Transaction(self.id, (*self.clauses, clause))


@dataclass(frozen=True)
class Outcome:
    """How a transaction ended. It is durable, and the same for ever from any node.

    If it committed, `values` has one for each read clause. If not, none of it happened or ever
    will: `reason` says why, and `clause` counts from 1 to a clause at fault, or is 0.
    """

    committed: bool
    values: tuple = ()
    reason: str | None = None
    clause: int = 0

    def __bool__(self) -> bool:
        return self.committed

    @classmethod
    def from_reply(cls, reply: list) -> Outcome:
        match reply:
            case ["committed" | b"committed", values]:
                return cls(True, tuple(values))
            case ["aborted" | b"aborted", reason, clause]:
                return cls(False, (), reason if isinstance(reason, str) else reason.decode(), clause)
        raise ValueError(f"not an outcome: {reply!r}")


def guard(test: str, value: Value | None) -> tuple[Value, ...]:
    if test in ("exists", "absent") and value is None:
        return (test.upper(),)
    if test in COMPARISONS and value is not None:
        return (COMPARISONS[test], value)
    raise ValueError(f"a test is 'exists', 'absent', or one of {' '.join(COMPARISONS)} with a value")


def counted(words: Sequence[Value]) -> tuple[Value, ...]:
    if isinstance(words, str | bytes):
        raise TypeError("a script's keys and its arguments are each a list, and not one string")
    return (len(words), *words)


def hash_tag(key: str) -> str:
    """The part of a key that decides where it lives, by Redis Cluster's rule."""
    tag, closed, _ = key.partition("{")[2].partition("}")
    return tag if tag and closed else key


def uuid7() -> str:
    """The standard library has one only from Python 3.14."""
    millis, version, variant = time.time_ns() // 1_000_000, 7, 2
    high = millis << 16 | version << 12 | secrets.randbits(12)
    return str(uuid.UUID(int=high << 64 | variant << 62 | secrets.randbits(62)))
