// Builds a TXN command and reads its final reply.

import { v7 as uuidv7 } from "uuid";

import { unescapeName } from "./replies.js";

const MAX_ID_BYTES = 128;
const COMPARISONS = { "==": "EQ", "!=": "NE", "<": "LT", "<=": "LE", ">": "GT", ">=": "GE" };

/** A key or a field. It is also the form in which node-redis takes any argument. */
export type Key = string | Buffer;
/** The server counts in 64 bits. Use a `bigint` for anything beyond 2^53. */
export type Integer = number | bigint;
export type Value = Key | Integer;

/**
 * A test of a key or a field. `==` and `!=` compare bytes, and a missing value equals nothing.
 * The others compare integers, and to them a missing value is 0.
 */
export type Guard =
  | [test: "exists" | "absent"]
  | [test: "==" | "!=", value: Value]
  | [test: "<" | "<=" | ">" | ">=", value: Integer];

/** A member's score in a sorted set. */
export type Score = number | bigint;

/** A test of a score. Every comparison is of numbers. */
export type ScoreGuard = [test: "exists" | "absent"] | [test: keyof typeof COMPARISONS, score: Score];

export type AbortReason =
  "guard" | "overflow" | "notinteger" | "wrongtype" | "toolarge" | "watch" | "error" | "fenced";

/**
 * How a transaction ended. It is durable, and the same for ever from any node.
 *
 * If it committed, `values` has one for each read clause. If not, none of it happened or ever will:
 * `clause` counts from 1 to a clause at fault, or is 0.
 *
 * A value that is not UTF-8 is a buffer, so give `Key` for `Read` if you store any such.
 */
export type Outcome<Read extends Key = string> =
  | { committed: true; values: (Read | null)[] }
  | { committed: false; reason: AbortReason; clause: number };

/**
 * One transaction under one ID. Clauses run in the order in which they are added.
 *
 * `new Transaction("order-17")` uses an ID of your own, and `Transaction.near(key)` makes one. Store
 * `id` before running it, to be able to ask for its outcome after a crash. Each method returns a
 * new transaction, so one that has been sent cannot change.
 */
export class Transaction {
  #clauses: readonly Key[] = [];

  constructor(readonly id: string) {}

  /**
   * A fresh ID that lives beside `key`, so that it involves no further shard. It ends in a UUIDv7,
   * which lets an operator retire its outcome one day.
   */
  static near(key: string): Transaction {
    const unique = uuidv7();
    const tagged = `{${hashTag(key)}}${unique}`;
    return new Transaction(Buffer.byteLength(unescapeName(tagged)) <= MAX_ID_BYTES ? tagged : unique);
  }

  /** The command itself, for sending through any Redis connection. */
  command(): Key[] {
    return ["TXN", toArgument(this.id), ...this.#clauses];
  }

  /** Aborts the transaction unless the key passes the test. */
  require(key: Key, ...guard: Guard): Transaction {
    return this.#with("IF", key, ...guardWords(guard));
  }

  /** Aborts the transaction unless the hash's field passes the test. */
  requireField(key: Key, field: Key, ...guard: Guard): Transaction {
    return this.#with("HIF", key, field, ...guardWords(guard));
  }

  set(key: Key, value: Value): Transaction {
    return this.#with("SET", key, value);
  }

  delete(key: Key): Transaction {
    return this.#with("DEL", key);
  }

  /** Adds to a counter, and returns nothing. Follow it with `get` to learn the result. */
  add(key: Key, amount: Integer): Transaction {
    return this.#with("ADD", key, amount);
  }

  get(key: Key): Transaction {
    return this.#with("GET", key);
  }

  hset(key: Key, field: Key, value: Value): Transaction {
    return this.#with("HSET", key, field, value);
  }

  hdel(key: Key, field: Key): Transaction {
    return this.#with("HDEL", key, field);
  }

  hadd(key: Key, field: Key, amount: Integer): Transaction {
    return this.#with("HADD", key, field, amount);
  }

  hget(key: Key, field: Key): Transaction {
    return this.#with("HGET", key, field);
  }

  /** Aborts the transaction unless the set has the member, or unless it lacks it. */
  requireMember(key: Key, member: Value, test: "exists" | "absent"): Transaction {
    return this.#with("SIF", key, member, ...guardWords([test]));
  }

  sadd(key: Key, member: Value): Transaction {
    return this.#with("SADD", key, member);
  }

  srem(key: Key, member: Value): Transaction {
    return this.#with("SREM", key, member);
  }

  /** Aborts the transaction unless the member's score in the sorted set passes the test. */
  requireScore(key: Key, member: Value, ...[test, score]: ScoreGuard): Transaction {
    return this.#with("ZIF", key, member, ...guardWords([test, score?.toString()]));
  }

  zadd(key: Key, score: Score, member: Value): Transaction {
    return this.#with("ZADD", key, score.toString(), member);
  }

  zincrby(key: Key, amount: Score, member: Value): Transaction {
    return this.#with("ZINCRBY", key, amount.toString(), member);
  }

  zrem(key: Key, member: Value): Transaction {
    return this.#with("ZREM", key, member);
  }

  zscore(key: Key, member: Value): Transaction {
    return this.#with("ZSCORE", key, member);
  }

  /** Appends to a list, and returns nothing, so that many transactions can do it at once. */
  rpush(key: Key, element: Value): Transaction {
    return this.#with("RPUSH", key, element);
  }

  /** Like the next four, it does nothing to a missing key, so put it after the clause that makes the key. */
  expire(key: Key, seconds: Integer): Transaction {
    return this.#with("EXPIRE", key, seconds);
  }

  pexpire(key: Key, milliseconds: Integer): Transaction {
    return this.#with("PEXPIRE", key, milliseconds);
  }

  expireAt(key: Key, unixSeconds: Integer): Transaction {
    return this.#with("EXPIREAT", key, unixSeconds);
  }

  pexpireAt(key: Key, unixMilliseconds: Integer): Transaction {
    return this.#with("PEXPIREAT", key, unixMilliseconds);
  }

  persist(key: Key): Transaction {
    return this.#with("PERSIST", key);
  }

  /** Runs a script. What it returns is one of the outcome's values, so it should return a string or nil. */
  eval(script: string, keys: readonly Key[] = [], args: readonly Value[] = []): Transaction {
    return this.#with("EVAL", script, ...counted(keys), ...counted(args));
  }

  evalSha(sha: string, keys: readonly Key[] = [], args: readonly Value[] = []): Transaction {
    return this.#with("EVALSHA", sha, ...counted(keys), ...counted(args));
  }

  /** Says what the transaction is for, which history shows. A transaction can have one. */
  note(text: Key): Transaction {
    return this.#with("NOTE", text);
  }

  #with(...clause: Value[]): Transaction {
    const longer = new Transaction(this.id);
    longer.#clauses = [...this.#clauses, ...clause.map(toArgument)];
    return longer;
  }
}

/** Refuses a number that may have been rounded, and copies a buffer so that a resend is the same. */
export function toArgument(value: Value): Key {
  if (typeof value === "string") return unescapeName(value);
  if (Buffer.isBuffer(value)) return Buffer.from(value);
  if (typeof value === "bigint" || Number.isSafeInteger(value)) return value.toString();
  throw new TypeError(`${value} is not a string, a Buffer, a bigint or a safe integer`);
}

export function toOutcome<Read extends Key>(reply: unknown): Outcome<Read> {
  const [ending, detail, clause] = Array.isArray(reply) ? reply : [];
  if (ending === "committed") return { committed: true, values: detail };
  if (ending === "aborted") return { committed: false, reason: detail, clause };
  throw new TypeError(`not an outcome: ${reply}`);
}

function guardWords([test, value]: [test: Guard[0], value?: Value | undefined]): Value[] {
  if (test === "exists" || test === "absent") return [test.toUpperCase()];
  if (test in COMPARISONS && value !== undefined) return [COMPARISONS[test], value];
  throw new TypeError('a test is "exists", "absent", or one of == != < <= > >= with a value');
}

/** The part of a key that decides where it lives, by Redis Cluster's rule. */
function hashTag(key: string): string {
  return /^[^{]*\{([^}]+)\}/.exec(key)?.[1] ?? key;
}

/** Plain JavaScript may pass a string or a Buffer here, which would be spread into its letters or bytes. */
function counted(words: readonly Value[]): Value[] {
  if (!Array.isArray(words)) throw new TypeError("a script's keys and its arguments are each an array");
  return [words.length, ...(words as readonly Value[])];
}
