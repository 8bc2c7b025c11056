# Several hot keys stalled for tenths of a second

With no fault, all transactions on a few hot keys would stop for 50 to 500 ms, and then abort each other. There were four causes.

**How it showed.** Overload seeds of mixed steps and of bundles failed at random, and the backlog of seed 900000037 grew. Their outlines only suggested "wound thrashing".
The causes came from replaying a seed's messages up to a moment in a stall, and printing who held and who awaited each key.

| cause | seen in | fix |
|---|---|---|
| A wallet is locked alongside the first hot key, to save a round. With thousands in flight, nearly every group that shared a hot key had a member that waited for a wallet, whose holder was queueing for that key. | 5, 900000037 | An attempt that waits for a cold shard gives up its hot keys at once, and its retries lock cold shards first. |
| The wallet is on a hot key's shard. Its job then stood first in the hot key's queue, asleep, and the wallet's older holder could not be wounded. | 900000037 | Such a job is refused as busy once the holder has stood for 20 ms, as in wait-die. |
| Each coordinator believed a lower rank only 3 s after it had last heard the higher. So they changed their orders at different times, and each thought that it was in order. | 21 | The leader says whether it has had time to learn its rank, and coordinators keep no clock. It tells its holders and waiters of each change. |
| A leader that was handing over took a `Resolve` with it. The key stayed locked until the anchor's resend, 200 ms later. | 20, 23 | A new leader asks the coordinator of each inherited intent that is in a writer's way. |

The first of these was inferred, and the others were traced. The tests are in `lock_order.rs` and `wounds.rs`.

**The grace after a wound** is 50 ms again. With four keys, a turn of the first includes a wait for each of the others, so it can rightly last far longer. An attempt that is known to wait only in a hot key's queue therefore gets twice the longest recent wait as well.

| single runs | seed 5: capacity, median | seed 900000037: backlog |
|---|--:|--:|
| before | 2,688, 120 ms | 3,034 to 3,288 |
| cold shards first, a grace that follows the waits, and adders anchored on hot keys | 2,728, 59 ms | 3,010 to 1,928 |
| and wait-die, but only for attempts on several shards | 4,398, 57 ms | 2,913 to 3,329 |
| and for those on one shard too | 4,658, 35 ms | 2,894 to 864 |
| and ranks without clocks | | 2,696 to 1,140 |

**What failed.**

- Refusing such a job at once. A key that has just cooled is still locked in order, and its waiters then backed off for nothing.
- Counting the wait for a lock as pressure, with a target of 100 ms. Seed 7's median fell from 130 ms to 104, and none of four seeds changed its verdict.
- Six times the longest wait as the grace. Three of four runs were identical.
- Keeping racers for 90 ms in an overloaded line, and not 60. Three of four seeds lost goodput.
