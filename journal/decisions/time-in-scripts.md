# The time in scripts

**Conclusion.** `TIME` in a script, or in a block that writes, is read from a wall clock after every earlier commit on its keys. If the agreed time shows that clock to be wrong, the agreed time is told instead.
On fields and members that are written unseen, [their leader compares the times](#fields-and-members). The other options were argued, not built.
An anchor tells the time while its attempt [holds every key](lent-keys.md#time), so most scripts across shards no longer need those checks, and nor do [most blocks](../bugs/clocks/timed-block-collapses.md).

## The problem

The time was taken as the request came, so [it ran backwards](../bugs/clocks/script-time-runs-back.md) between one commit on a key and the next, in a tenth of the calls of twelve clients.

## The options

| option | verdict |
|---|---|
| Run again if a key's version is above the time | Versions come from hybrid clocks, which heed the wall only as they start. One that is an hour ahead would refuse every script, and one that is behind would check nothing. |
| Tell the hybrid clock itself | It is exactly in order, but after a suspension or a correction it is not the time. |
| Store the latest time told with each key | It is exact under any skew. But it changes every row, and one fast clock would hold a key's time ahead. |
| Run every script that calls `TIME` in its session | A rate limiter on a hot key would fall from thousands a second to hundreds. |
| Read the clock after the earlier commits | Chosen. It needs no new format. |

A leader that has every script and [every ordered step](../../core/coordinator/src/tasks/write/script_time.rs) of the transaction [takes the time](../../core/shard/src/txn/job/script_time.rs) as it runs the script, and again if one of the script's keys has been written since.
It does not take it for every run, because a script that names a member by the microsecond would then always have another row to load.
The clock is read after each batch of input, and not only as a turn begins, since a commit from a session may arrive within a turn.

A session [reads the keys first](../../core/redis/src/client/time_order.rs), then takes the time, and commits only if no key has been written since that read.

## Fields and members

Many scripts must be able to write different fields or members of one key at once, so such a key cannot be checked by its version.

| option | verdict |
|---|---|
| The session lists what each command overwrites, and checks those values | It was built, and needed seven patches. It still missed [a value that came back](../bugs/clocks/time-runs-back-after-take.md), and made [trims take turns](../bugs/clocks/timed-trims-conflict.md). |
| The leader keeps the latest time of each key | Scripts on different members would refuse each other whenever they arrived out of order. |
| The leader refuses a change to any member that was written since the read | Scripts that raise one score would take turns, though their times rise. |
| [The leader refuses such a change unless the writer had an earlier time](../../core/shard/src/eval/plan/timed.rs) | Chosen. |

A commit up to the read's timestamp had reached the leader before the read, so its time has been passed on and is earlier. Every later commit is in the undo log, with its time if it carried one. If the log does not reach back so far, the leader refuses. So a new leader needs to inherit nothing.
What a transaction changes comes from its evaluation. Only two things depend on the command: a field or score that is only added to is spared, and `HSETNX` and `ZADD NX` count even where they change nothing.

These are the calls served in two seconds to 600 callers, on three real nodes, in one run each on a shared machine.

| each script across shards | by values | by the leader |
|---|---|---|
| stamps its own member | 7,293 | 11,526 |
| raises one score with `GT` | 8,570 | 9,999 |
| trims stamps that are 20 ms old | 763, and 338 refused | 11,946 |
| saves its own field of 50 KB | 1,717 | 4,659 |
| stamps one shared field | 1,040, and 108 refused | 1,298, and 73 refused |

## Between nodes

Two clocks can differ by less than the agreed time shows, and a node whose own clock is wrong tells the earliest agreed time. Either [took the time back](../bugs/clocks/time-runs-back-across-shards.md) by up to a tenth of a second or so. Only the last option was built.

| option | verdict |
|---|---|
| Wait out the uncertainty before telling the time | It costs over 100 ms for each script. |
| Tell an estimate of the median clock | It makes the steps smaller, but does not end them. |
| Raise the hybrid clock to each time told | The hybrid clock would leap, which [reorders unrelated commits](../bugs/clocks/effect-before-cause.md). |
| A new step that carries the time to a key's leader | A new leader or a split's child would not know it, and would have to wait. |
| Take each envelope's own wall clock as the floor | It does not pass through a third node, and if it did, a fast clock's echo would vouch for that clock. |
| [Carry the latest time told in each envelope](../../core/model/src/types/told_time.rs) | Chosen. It follows every causal path, elections included. It fits in the spare bits of the envelope's wall clock, so nodes of the last release can still run beside it until the upgrade is finalized. |

## What is left

- In a session, an add or a lifetime is not ordered if its reply is dropped, so that [many scripts can share a key](../bugs/clocks/timed-scripts-conflict.md). Nor is a write that changes nothing.
- An add [takes turns](../bugs/clocks/timed-adds-take-turns.md) beside a trim or a claim of its field.
- The time is [refused](../bugs/clocks/time-runs-back-beside-slow-clock.md) while the only two clocks that a node hears are over half a second apart.
- Before version 2 is active, no told time is passed on, neither a clause on another shard nor a field that is written unseen is ordered, and two scripts that a node of the previous release sends to two leaders may be told two times.
- Transactions across shards that lock different fields of one key may commit in another order than their times.
- A leader of the previous release tells the time at which the request came.
