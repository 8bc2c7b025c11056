# Expiry

**Conclusion.** A key is gone only once its deletion has been committed, so no clock and no change of leader can bring it back. An index by time finds the keys that nobody touches.
One rule below has been narrowed since: on a hash that has an expiry, only a write that removes a field now locks the whole key.
Keys that share a time now go together: see [whole-keyspace](whole-keyspace.md#keys-that-expire-together), which overturns the section about them below.

**Problem.** Redis treats a key as gone the moment the clock passes its time. With replicas and clocks that
jump, that lets a key come back: a leader with a fast clock says "missing", fails, and its successor says
"here". A listing that expired in one trade could be sold in the next. The options below were argued,
not built, unless they have numbers.

## When is a key gone?

| option | why not |
|---|---|
| Compare with the clock on each read | The key returns when the clock or the leader changes, and an intent's replay could differ from its trial. |
| Compare with the snapshot's timestamp | Consistent, and no writes. But those timestamps only rise and spread to every node, so one clock that was a year fast for a second would expire a year of keys, and shorten every later lifetime. |
| **Log a delete first** | Chosen. It costs a write for each expired key, and the first reader waits for one round of consensus. |

The delete is an ordinary job with the oldest priority. It waits for the intents on its key and nothing
overtakes it, so a rate limiter's counter that always has adds pending still expires. Steps carry only
absolute times, fixed by the node that took the command, so replays need no clock.

## Keys that nobody touches

Redis samples the expiring keys in its memory. Here they may not fit in memory, and a new leader starts
with none. So each has a row in an index by time, written in the same batch as its head. A leader keeps one
number, the earliest time, and reads 256 rows when that is due. A shard with no expiring keys reads the index once, on election, and
sets no timer. A key with no expiry stores nothing extra.

## What was not obvious

- **Fields stop commuting.** Deleting a hash's last field ends its expiry. So "delete the last field" and "add another", which may
  otherwise be applied in either order, give different results. While a hash has an expiry, claims on its
  fields widen to the whole key.
- **A set's members claim the whole key**, since otherwise `SADD` and `HSET` on a missing key could both prepare.
- **The earliest time must allow for the engine's lag.** A row in a batch that is not yet stored is invisible to the
  read that resets it.

## Evidence

The simulator gives keys lifetimes and makes wall clocks jump by up to five hours. It finds each expiry in the log, and replays it as
a delete that must not be early by every clock. Overdue keys must go untouched. Each rule was then taken out in turn:

| rule taken out | failing seeds, of at most 500 |
|---|---|
| the job checks again that its key is due | 164 |
| nothing sees the key gone before the delete commits | 4 |
| a new leader reads the index | 67 |
| the earliest time allows for unstored batches | 34 |
| a snapshot undoes changes to a key's kind and expiry | 11 |
| an expiring hash's fields are claimed together | 0 |

The simulator missed the last, even with a play written for it, so it has a story of its own,
`the_fields_of_an_expiring_hash_take_turns`.

## Hot keys that have an expiry

Locking the whole of an expiring hash took a hot one from 26,760 commits a second to 1,032. Only a removal can end the expiry, so since `17e3557` only a removal locks it whole.
A new leader cannot tell whether an inherited intent is a removal on such a hash until it has loaded it, so the other writes lock it whole while there is one. Strings and counters never took a wider lock.

These are single closed-loop runs of 3 s, on three nodes that shared 12 cores of a busy machine, where repeats differ by a fifth. `EXPIRING='sums:*' scripts/bench mix --hot-fields 4 ...` repeats one.

| commits a second (bystanders' p99, ms) | with no expiry | with one |
|---|---|---|
| adds to one counter | 89,787 (27) | 96,411 (44) |
| adds to four fields of one hash | 97,124 (16) | 83,687 (55) |
| numbering and overwriting those fields | 85,732 (49) | 98,268 (28) |
| `drop --numbered`, on 200 counters | 110,432, and later 150,872 | 80,572, and later 164,708 |
| `HSET` and `HDEL` of one hash, from 96 clients of one Python script | 21,536 | 14,720 |
| the same, with half of those clients adding to its fields instead | 14,368 | 11,424 |

## Overdue keys in a snapshot

A snapshot that began 0.3 s after 60,000 keys had fallen due saw 100 of a sample of 100, and a plain read saw none. A plain read deletes the overdue keys that it meets, but nothing can be deleted from a pin.

| option | why not, or why |
|---|---|
| Hide overdue keys as the pin is read | A key could be seen gone and then return, under a new leader with a slower clock. `DBSIZE` would need a scan. Argued, not built. |
| Wait until the index has no row that is overdue | A node with a slow clock could add such rows for ever. Argued, not built. |
| Open the pin only after one whole pass over the index, which began once all earlier writes were stored | **Chosen.** The deletions are ordinary commits below the pin, so reads, scans, counts and backups agree. |

A shard with nothing overdue answers at once. While a pin waits, the pass does not pause between pages. Our first draft also began new passes without a pause, and so spun while the engine was behind.
The pin does not wait for a deletion that waits for a lock, or one dead anchor could prevent a partial backup.

## Keys that share a time

One transaction may give two keys the same time. Each still goes by a commit of its own, so a read that overlaps that time can come between the two.
With a client that read two such keys without a pause, that happened for 95 of 400 pairs on different shards, and for none of 200 on one shard. There it takes a transaction that holds one key, or a snapshot whose timestamp falls between the two deletions.

Such a read sees all of the transaction, and then one of two later commits, as the change feed does. A read that starts after the time sees neither key, and one that ends before it sees both.
`keys_that_share_a_time_part_only_for_reads_that_overlap_it` checks that, and that the history is serializable. Redis stops its clock for a command, and so differs.

| option, argued and not built | why not |
|---|---|
| Delete such keys in one transaction | A lost shard would keep keys on healthy ones from expiring, and so block them. |
| Read again if a key that was seen is no younger than one that has gone | A read of many keys that expire one after another might never end. Guards and snapshots would not be covered. |

## Cost when unused

Instructions in the leader and the coordinator, counted by callgrind on the protocol tests' rig, before and after sets, expiry and scans
together: 3,000 two-shard trades took 227.0 and then 230.0 million (+1.3%), and 6,000 reads 101.8 and then 102.9 million (+1.1%). Raft,
storage, parsing and sockets are not counted. The first version cost 9% and 18% there, nearly all in `deadline` and `stored`, which
the rig calls far more often than a node does; making `deadline` cheaper than it had been offsets part of what is left.

## Hashes too large to delete

At first a hash too large to delete in one log entry (32 MiB) did not expire, and its leader tried again once a minute.
Now one change deletes all of its rows: see [hash-layout](hash-layout.md#deleting-a-vast-hash).
