# A surge of races lost its commits and its answers

In a surge of races, two hot keys lost a third of their commits to the order of locks, and most losers were refused. Among hundreds of coordinators many still are.

**Who found it.** The simulator's overload check. An independent model's review of the known bugs pointed to the order of locks.

**How it showed.** Each prize is raced for by 200 clients, who all write two shared keys as well. Seed 9955252 kept 3% of its final answers in a surge, and 82 clients that resent were unserved 6 seconds after it. With three coordinators, seeds 776932 and 776940 kept about 70%.

**The causes.**

- A shard's rank counted every exclusive request. Those pile up on whichever key is locked first, and on the prizes, so the surge itself changed the order. With an order that could not change, the same load committed 45 times a second and not 31.
- A loser is answered only if it is still queued when its winner commits. Each needed a read of its own, from a budget, and was refused after 30 or 60 ms.
- A line gave its room again while the last request was still locking its prize, so the lock's queue grew and winners came later.

**The fix.** A request that holds a key alone makes it hot, but does not raise its rank. One read answers a crowd of losers, room counts until it is used, and racers may queue for 80 ms. [The decision](../../decisions/races-and-turns.md#at-a-fixed-load) has what each part gains.

**Why no answer can become wrong.** Ranks, room and patience decide only who runs when. The shared read fails a transaction only if three things hold.
It was made before the transaction that was checked, and is still queued, so the read lies within its own lifetime. It has no attempt under way. The same guard is its first step on that shard, so none of its own steps can change the result.
It could therefore have made that read itself, and it ends by the same path as if it had, through its receipt if it has an ID.

**The cost.** A racer that is refused waits 20 ms longer for that. A key that is hot only from attempts that hold it alone is locked in the order of its shard, and no longer last. No message or format changed.

**The tests.** `core/shard/tests/protocol/races.rs` has the rules, and `races_keep_their_goodput_in_a_surge` runs seed 776940 at a fixed load.

## What is left

At its old load, seed 9955252 now serves every client that resends, and keeps 34% of its final answers. Its winners commit about as late as their losers are refused. Twice the patience gave 63%, with a median above the check's limit.

That surge brings 120 prizes a second to keys that serve under 50, and most prizes have a client that resends. No order of service clears those in 2 seconds. `expected_failure_races_among_many_coordinators_keep_their_goodput` shows it.
