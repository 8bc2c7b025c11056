# The lock table

**Conclusion.** The lock table costs the same for each request however long the queue is, and it grants locks in fair phases. Wounding is done by the lock itself, so no way past a waiter can hide a deadlock.
Contended keys are locked in order of shard, with one later change: a much hotter key is locked last, so that its shard is the anchor. See [numbered bundles](numbered-bundles.md).

**The problem.** 4,096 clients that added to two fields of one hash committed 65,000 to 81,000 transactions a second. If 2% of them also read a sum, that fell to between 27 and 14,000.
Every message retried all the waiters on a key, and each retry scanned those before it. A turn then took so long that the worker's other shards lost their leaders.

## What was built

[`locks.rs`](../../core/shard/src/locks.rs) is a lock table with multiple granularity. A field has its own lock, and its key is locked in an intention mode.
Holders and waiters are ordered sets, so each question is answered by the first entry of a range. A release wakes only those who can now go on.
The simulator charges time for each entry visited, so a scan that comes back shows as a failed overload seed.

That removed the collapse but left the mix slow. The figures below are single runs of a build without link-time optimisation, on three cores of a busy machine.

| who gets a lock that is released | transactions a second, with 2% readers |
|---|---|
| the oldest waiter, and those directly behind it that are compatible | 1,000 to 9,700 |
| the oldest waiter, and **all** who wait in the same mode, with a longer horizon for the key's window (chosen) | 24,000 to 26,000 |
| for comparison, adds alone | 30,000 |

In strict order, each reader divides the adders into groups of about fifty, and each group costs two rounds of consensus. The chosen rule is that of a phase-fair reader-writer lock. Nobody starves, because a phase admits only those who were already waiting.

## The order of locks

[The first design](deadlock-avoidance.md) ranked a transaction's hot keys by heat, and made the hottest the anchor. Coordinators disagreed about heat, so they locked in different orders, and wound-wait then threw work away.
Now all contended parts are locked one after another in order of shard, and the last is the anchor. The commit "Lock all contended parts in order of shard, and drop the ranking by heat" removes the loser.

| | ranked by heat | in order of shard |
|---|---|---|
| numbered bundles, three cores | 4,300 to 4,900 a second | 18,700, with [delegation](counter-delegation.md) |
| closed-loop rate of three simulated mixes | 714, 210 and 106 | 2,279, 3,808 and 346 |

Counters that a transaction reads back are ordered before they are known to be hot only if there are two, since that adds no round.
The price is that a transaction with several contended keys prepares them in turn, and that the hottest key is not always on the anchor.

Wound-wait remains for the deadlocks that an order cannot prevent, such as those on keys that nobody knew to be contended. A wound is now a request to the holder's coordinator, which gives way only if its transaction is itself waiting.
A holder that is about to commit is therefore left to do so.

## Wounds belong to the lock

At first each waiter did its own wounding, when its grace ended and whenever it was woken. Joining a group is a way past a waiter that wakes nobody, so [deadlocks went unseen](../bugs/simulator/first-seeds.md#wound-wait-missed-a-deadlock).
Wounding at each such way past would have mended that one case. Instead, a lock gains a holder or a waiter through one function, which sets a timer if the lock then has both. When the timer is due, every holder that conflicts with an older waiter is wounded, however it got there.
That replaced both the waiters' wounds and a sweep for the members of delegations. It looks only at the oldest waiter of each mode, so its cost still does not depend on the queue.

[`verify.rs`](../../core/shard/src/locks/verify.rs) states the rule afresh, from the intents and the jobs and not from the table's indexes. The simulator and the protocol tests run it after every turn, so a timeout cannot hide a missed wound.

## What is left

Transactions that overwrite or compare two hot keys on different shards still go one at a time, at two rounds of consensus each. Their rate no longer falls as more clients wait, but it is low. [Designing for hot keys](../../docs/learn/hot-keys.md) says how to avoid them.
