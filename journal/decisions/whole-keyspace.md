# Commands on the whole keyspace

**Conclusion.** `DBSIZE`, `KEYS`, a page of `SCAN` and `FLUSHALL` each have one step on every shard concerned, inside an ordinary read or transaction. So they get its snapshot, its freshness and its atomicity.
A transaction with such a step closes the shard to other writes while it runs. A request that has seen half of some keys that expire together looks again. A flush stays limited to 50,000 keys.

**Problem.** These commands [showed half a transaction](../bugs/commands/half-in-keyspace.md) with no fault. The rejected options were argued, and not built.

## Counting and listing

| option | verdict |
|---|---|
| Pin a snapshot for each command. | It is exact, but a pin waits for the engine, a shard holds only eight, and a block that also writes cannot use one. |
| Scan, read, and start again if any key was created meanwhile. | It never ends in a cluster that creates keys all the time. |
| **A step on each shard, which rewinds a census of recent commits.** | Chosen. It costs what the read's own few milliseconds of commits cost, whatever the number of keys. |

The census has an entry for each recent commit that changed a key's size, or touched a key with a lifetime. It is forgotten with the undo log.
My first plan listed only the commits that created or deleted a key. That is wrong: writes to different fields commute, and may be applied out of order. If a hash gains a field at 10 and then hears that it lost its only other one at 5, no commit has removed it, and yet it was missing at 7. Sizes add up in any order.

A listing still scans first, since names come from the engine. The scan reports a timestamp for each shard, and the read's step returns the keys created above it. A shard that has forgotten some of those says so, and the command starts again.

## Flushing

A flush must conflict with the creation of a key that nobody has named.

| option | verdict |
|---|---|
| An intention lock on the shard, shared by every write. | It is the textbook's answer, and every trade would pay for one more crowded lock on each of its shards. |
| Fail if any key has been created since the scan. | It starves under load, as above. It is kept as the last check: the step fails unless the shard is left empty. |
| **A gate.** Other writes are refused as busy, the shard's intents drain, and the shard adds a deletion for each key that the scan missed. | Chosen. An open gate costs a trade one test of an empty list. |
| Delete each shard's rows by one range deletion, for a flush of any size. | The feed and continuous backups promise a record of each key, the undo log could not rewind it, and every follower's cache would have to be dropped. |

So the flush is an ordinary transaction of deletions, and history, backups, recovery and a dead coordinator need nothing new. Beyond 50,000 keys it is refused with no effect.
The cost is that all other writes wait for it. A count or a listing in a block that writes needs the same gate.

### A gate whose transaction is in doubt

At first the gate stayed closed for as long as the intent stood, so a lost anchor [stopped every write](../bugs/transactions/gate-hostage.md). That was taken for the limit that no protocol avoids, which was wrong. The limit is about what a transaction has written, and the gate only protects what it has read.

| option | verdict |
|---|---|
| Refuse counts in blocks that write, and flushes across shards. | Argued. It breaks programs, and most test suites flush. |
| Send the `Release` again sooner. | Argued. It shortens the window and does not close it. |
| Let through the writes that create and delete no key. | Argued. A healthy shard would still refuse every new key. |
| **Open the gate once the attempt can commit only below the shard's clock.** | Chosen. It needs no message and no agreement between clocks, since both sides compare timestamps. A fast clock on the anchor refuses the attempt sooner, and a slow one on the participant opens the gate later. |

## Keys that expire together

Each request reports the soonest time of any key that it found, and the latest time with which any of its keys has expired. If the first is no later than the second, it is *torn*.

| option | verdict |
|---|---|
| Read again at a later timestamp. | It suits an `MGET`, but a count spans every key. With thousands of keys expiring each second, each new pass is torn in a new place. |
| Hide overdue keys without deleting them. | A transaction that held such a key could still save it, and the key would come back. |
| Refuse to commit if any key that was seen has passed its time. | It needs no memory of expiries. But a batch of 1,000 rate limiters nearly always has one such key, and would starve. |
| **Read the same timestamp again, together with the later deletions of every key that is as old.** | Chosen for reads and pins. The timestamp and the time are both fixed, so it ends. But it [misses the commits before those deletions](../bugs/clocks/expiry-seen-early.md), so it starts again if anything has seen one of those keys since. |
| **The anchor refuses a torn attempt.** | Chosen for transactions, which cannot read the past. Blind writes are left out, so a flush is never torn. |

A new leader supposes that anything that is due may have expired, and so may anything up to the latest expiry that its predecessors logged. A transaction that sees thousands of keys, or counts them, can keep being torn while they expire in a dense stream, and is then answered `OVERLOADED`.
A count waits until the overdue keys have been deleted, so a million keys that expire at once hold `DBSIZE` up for as long as that takes.

**What went wrong.** A read whose key was held by an intent past its time went round between the coordinator and the shard without a pause. The scenario for it found that, and the read now waits at the shard.

The simulator found two more. A prepared count keeps its shard's keys from expiring, and a read saw them after their time. It now waits. And when several clocks were hours apart, one leader reported a time as passed
that another would not reach for hours, so reads of both waited for ever. A time that is over ten seconds off by a leader's own reckoning now tears no read or transaction. A pin names its time, so it is still refused then, which the expected failure `a_pin_is_made_although_leaders_differ_by_an_hour_about_an_expiry` shows.
A third was a leader whose only other clock was a year slow. It reported that nothing had expired since then, and a read missed a tear. It now reports the expiries that it knows of. To suppose that all was due by the faster clock
was wrong too, since a pin then named a time a year ahead. So a leader that was elected during such a dispute could miss its predecessor's last expiries.
I had hoped to store nothing, but no clock can stand in for that. An expiry that is the latest so far logs its time in one row, of about ten bytes, and the next leader reads it (mutant `expiries_are_inherited`).

A fourth was a block that counted while its shard's only two clocks were a year apart. It waited for a key that could not be expired, with every gate closed, so other shards took no writes for a second at a time.
I first blamed a lingering intent. A count is refused in a dispute, as a request for the key itself is (mutant `count_refuses_dispute`).

## Measurements

On three nodes of one busy machine, `DBSIZE` took 0.2 ms with 2,000,000 keys, and `RANDOMKEY` 3 ms. With 50,000 keys, `KEYS` and `FLUSHALL` each took 0.2 to 0.3 s.

Each rule was taken out in turn. A scenario caught every one, and so many of 200 seeds failed:

| rule | seeds | rule | seeds |
|---|--:|---|--:|
| `count_rewinds` | 11 | `gate_is_inherited` | 0 |
| `count_awaits_intents` | 5 | `gate_drains` | 2 |
| `count_is_fresh` | 0 | `read_sees_whole_expiry` | 5 |
| `listing_adds_created` | 20 | `commit_sees_whole_expiry` | 5 |
| `flush_is_checked` | 1 | `pin_sees_whole_expiry` | 8 |
| `gate_refuses` | 5 | | |
