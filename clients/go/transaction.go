package tallyport

import (
	"fmt"
	"strconv"
	"time"

	"github.com/google/uuid"
)

const maxIDBytes = 128

// A Test is what a guard asks of a key or a field. Equals and DiffersFrom compare bytes, and a
// missing value equals nothing. The other comparisons are of integers, and take a missing value for 0.
type Test struct{ words []string }

// Exists passes if there is a value.
func Exists() Test { return Test{[]string{"EXISTS"}} }

// Absent passes if there is no value.
func Absent() Test { return Test{[]string{"ABSENT"}} }

// Equals passes if the value has exactly these bytes.
func Equals(value string) Test { return Test{[]string{"EQ", value}} }

// DiffersFrom passes unless the value has exactly these bytes.
func DiffersFrom(value string) Test { return Test{[]string{"NE", value}} }

// Below passes if the value is less than n.
func Below(n int64) Test { return Test{[]string{"LT", decimal(n)}} }

// AtMost passes if the value is n or less.
func AtMost(n int64) Test { return Test{[]string{"LE", decimal(n)}} }

// Above passes if the value is more than n.
func Above(n int64) Test { return Test{[]string{"GT", decimal(n)}} }

// AtLeast passes if the value is n or more.
func AtLeast(n int64) Test { return Test{[]string{"GE", decimal(n)}} }

// A Transaction is some clauses under one ID, which run in the order in which they were added.
// Each method returns a new transaction, so one that has been sent cannot change.
type Transaction struct {
	id      string
	clauses []string
}

// NewTransaction begins a transaction with an ID of your own, such as an order number.
func NewTransaction(id string) Transaction { return Transaction{id: id} }

// Near begins a transaction with a fresh ID that lives beside key, so that it involves no further
// shard. The ID ends in a UUIDv7, which lets an operator retire its outcome one day.
func Near(key string) Transaction {
	unique := uuid.Must(uuid.NewV7()).String()
	if tagged := "{" + hashTag(key) + "}" + unique; len(tagged) <= maxIDBytes {
		return NewTransaction(tagged)
	}
	return NewTransaction(unique)
}

// ID is what to store before running the transaction, in order to ask for its outcome after a crash.
func (t Transaction) ID() string { return t.id }

// Command is the TXN command itself, for sending through any Redis connection.
func (t Transaction) Command() []any {
	command := append(make([]any, 0, 2+len(t.clauses)), "TXN", t.id)
	for _, word := range t.clauses {
		command = append(command, word)
	}
	return command
}

// Clause adds any clause, as the words that TXN takes.
func (t Transaction) Clause(words ...string) Transaction {
	// The capacity is cut, so that two transactions that grow from one never share their ends.
	t.clauses = append(t.clauses[:len(t.clauses):len(t.clauses)], words...)
	return t
}

// Require aborts the transaction unless the key passes the test.
func (t Transaction) Require(key string, test Test) Transaction {
	return t.Clause("IF", key).Clause(test.words...)
}

// RequireField aborts the transaction unless the hash's field passes the test.
func (t Transaction) RequireField(key, field string, test Test) Transaction {
	return t.Clause("HIF", key, field).Clause(test.words...)
}

// Set stores a string.
func (t Transaction) Set(key, value string) Transaction { return t.Clause("SET", key, value) }

// Delete removes a key.
func (t Transaction) Delete(key string) Transaction { return t.Clause("DEL", key) }

// Add adds to a counter, and returns no value. Follow it with Get to learn the result.
func (t Transaction) Add(key string, amount int64) Transaction {
	return t.Clause("ADD", key, decimal(amount))
}

// Get reads a string into the outcome.
func (t Transaction) Get(key string) Transaction { return t.Clause("GET", key) }

// HSet stores a hash's field.
func (t Transaction) HSet(key, field, value string) Transaction {
	return t.Clause("HSET", key, field, value)
}

// HDel removes a hash's field.
func (t Transaction) HDel(key, field string) Transaction { return t.Clause("HDEL", key, field) }

// HAdd adds to a counter in a hash.
func (t Transaction) HAdd(key, field string, amount int64) Transaction {
	return t.Clause("HADD", key, field, decimal(amount))
}

// HGet reads a hash's field into the outcome.
func (t Transaction) HGet(key, field string) Transaction { return t.Clause("HGET", key, field) }

// RequireMember aborts the transaction unless the set's member passes Exists or Absent.
func (t Transaction) RequireMember(key, member string, test Test) Transaction {
	return t.Clause("SIF", key, member).Clause(test.words...)
}

// SAdd adds a member to a set.
func (t Transaction) SAdd(key, member string) Transaction {
	return t.Clause("SADD", key, member)
}

// SRem removes a member from a set.
func (t Transaction) SRem(key, member string) Transaction {
	return t.Clause("SREM", key, member)
}

// RequireScore aborts the transaction unless the member's score passes the test. Every comparison is of numbers.
func (t Transaction) RequireScore(key, member string, test Test) Transaction {
	return t.Clause("ZIF", key, member).Clause(test.words...)
}

// ZAdd gives a member of a sorted set its score.
func (t Transaction) ZAdd(key string, score float64, member string) Transaction {
	return t.Clause("ZADD", key, fraction(score), member)
}

// ZIncrBy adds to a member's score, and returns no value.
func (t Transaction) ZIncrBy(key string, amount float64, member string) Transaction {
	return t.Clause("ZINCRBY", key, fraction(amount), member)
}

// ZRem removes a member from a sorted set.
func (t Transaction) ZRem(key, member string) Transaction {
	return t.Clause("ZREM", key, member)
}

// ZScore reads a member's score into the outcome.
func (t Transaction) ZScore(key, member string) Transaction {
	return t.Clause("ZSCORE", key, member)
}

// RPush appends to a list. It returns no value, so many transactions can do it at once.
func (t Transaction) RPush(key, element string) Transaction {
	return t.Clause("RPUSH", key, element)
}

// Expire gives a key a lifetime, in whole milliseconds. Put it after the clause that makes the key.
func (t Transaction) Expire(key string, lifetime time.Duration) Transaction {
	return t.Clause("PEXPIRE", key, decimal(lifetime.Milliseconds()))
}

// ExpireAt makes a key expire at a time.
func (t Transaction) ExpireAt(key string, at time.Time) Transaction {
	return t.Clause("PEXPIREAT", key, decimal(at.UnixMilli()))
}

// Persist takes away a key's lifetime.
func (t Transaction) Persist(key string) Transaction {
	return t.Clause("PERSIST", key)
}

// Eval runs a script. What it returns is one of the outcome's values.
func (t Transaction) Eval(script string, keys []string, arguments ...string) Transaction {
	return t.Clause("EVAL", script).counted(keys).counted(arguments)
}

// EvalSha runs a script that has been loaded.
func (t Transaction) EvalSha(sha string, keys []string, arguments ...string) Transaction {
	return t.Clause("EVALSHA", sha).counted(keys).counted(arguments)
}

// Note says what the transaction is for, which history shows. A transaction can have one.
func (t Transaction) Note(text string) Transaction {
	return t.Clause("NOTE", text)
}

func (t Transaction) counted(words []string) Transaction {
	return t.Clause(strconv.Itoa(len(words))).Clause(words...)
}

// An Outcome is how a transaction ended. It is durable, and the same for ever from any node.
type Outcome struct {
	// Committed says that all of it happened. Otherwise none of it did or ever will.
	Committed bool
	// Values has one for each read clause: a string, or nil for a missing value.
	Values []any
	// Reason says why it was aborted, such as "guard" or "fenced".
	Reason string
	// Clause counts from 1 to a clause at fault, or is 0.
	Clause int
}

func toOutcome(reply any) (Outcome, error) {
	switch parts, _ := reply.([]any); {
	case len(parts) == 2 && parts[0] == "committed":
		if values, ok := parts[1].([]any); ok {
			return Outcome{Committed: true, Values: values}, nil
		}
	case len(parts) == 3 && parts[0] == "aborted":
		reason, hasReason := parts[1].(string)
		if clause, ok := parts[2].(int64); ok && hasReason {
			return Outcome{Reason: reason, Clause: int(clause)}, nil
		}
	}
	return Outcome{}, fmt.Errorf("tallyport: %q is not an outcome", reply)
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }

func fraction(n float64) string { return strconv.FormatFloat(n, 'g', -1, 64) }
