# Checks of guards starved the shard that they were to relieve

In a long surge of races among 240 coordinators, checks of queued guards took all of a worker's time, so that hardly anything committed and a reply missed the 3 seconds.

**How it showed.** In overload seed 140 at `eac4f81`, goodput fell to a few answers a second, and after two minutes a call had gone unanswered for 3 seconds. No answer was wrong.

**The cause.** Each coordinator may make 250 [checks](../../../core/coordinator/src/guard_check.rs) a second without evidence, and admission control does not see them. That is 60,000 among 240, whatever the shard can bear.
The trace showed up to 11,000 reads a second at one shard, whose worker's turns grew to 350 ms. A commit needs several turns, so prizes stayed unwon, and their racers kept being checked. The late call was coordinated by that worker's node.

**The fix.** After a reply from a worker whose pressure is above its target, a coordinator makes no such check for 250 ms. Checks that follow from a failed guard go on, since they nearly all end a request.

| seed 140 | worst goodput | commits a second | longest turn | prompt afterwards |
|---|--:|--:|--:|--:|
| before | it ended with the late call | | 354 ms | |
| dropping the checks that gather in a long turn | 2% | 12 | 37 ms | 0% |
| the fix | 64% | 33 | 29 ms | 100% |

The seed still falls short of the aim for goodput, as [other races do](../load/unanswered-racers.md).

**The test** is `a_queued_racer_has_no_guard_tried_just_after_a_worker_was_overloaded`.

**Wrong guesses.** Having the worker drop checks after a long turn ended the late replies, but the worker stayed saturated. Beside the fix it added nothing, so it was not kept.

**The cost.** While any of its shards' workers is overloaded, a coordinator's waiting transactions may learn later that they have lost. In eight other seeds with races, goodput changed by at most 5 points, and one capacity fell by 11%. No format changed.
