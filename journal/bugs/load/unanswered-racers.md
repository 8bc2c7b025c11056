# The losers of races were refused in a surge, on idle machines

With 240 coordinators, a surge of races for hot keys fell to a hundredth of its rate of final answers; that livelock is fixed, but its seed still fails for its latency. The rule that refused exclusive holders has since given way to [the leader's line](../../decisions/leader-lines.md).

**How it showed.** In overload seed 900000100, each prize is raced for by 200 clients, who all write two shared keys as well, and packets take 3 ms. Offered five times its capacity, the cluster gave as few as 16 answers a second while no machine was a tenth busy.

**What is capacity.** Winners take turns on the shared keys. With no deadlock a turn takes about 30 ms at that distance, which allows about 33 prizes a second, and the surge brings 40 to 68.
Clients that resend leave a backlog of prizes that nobody has won, and each of those needs a turn after the surge. No order of service clears that in the 2 seconds that the seed allows.

**What was livelock, and the fixes.**

- **Deadlocks took most turns.** Few attempts get past the queue of the first key, so the shard of the second reports little, and coordinators forgot that it was hot. They then locked the two in reverse. A hot key that an attempt overwrites now stays hot while such attempts wait for any lock.
- **The keys served races whose clients had left.** Up to 64 attempts could wait for a key, which is two seconds of turns. A key now refuses further exclusive holders while eight are waiting and the oldest transaction is 75 ms old. Those retry after a pause that grows with their age, so under overload newer races go first. The choice is made before the lock is taken, and wound-wait is unchanged. This starved clients of keys that were not overloaded, so [it now applies to fewer](starved-in-line.md). The figures below are from before that.
- **Losers were not told.** Each coordinator has about one racer for a prize, so it never saw the evidence on which queued guards are tried. A request that queues to overwrite a key now has its guards tried each time that its age doubles, within the existing budget for such checks. No guard is tried for a request whose user has lost its rights.

| seed | answers a second in the surge | commits a second | waiting 2 s after it | capacity in a closed loop |
|---|--:|--:|--:|--:|
| 900000100 | 300 → 1,650 | 9 → 19 | 1,068 → 227 | 2,719 → 1,657 |
| 388 | 290 → 1,600 | 9 → 19 | 1,338 → 49 | 3,642 → 1,602 |
| 532 | 340 → 1,600 | 9 → 21 | 783 → 105 | 2,011 → 1,602 |

The surge is five times the measured capacity, so it was smaller afterwards. Seed 1108 measured 3,120 afterwards, and gave 1,370 answers and 23 commits a second. Leaving out any one of the three changes lowered the answers or the commits.

**The tests.** `a_hot_key_is_not_forgotten_while_attempts_queue_for_the_one_before_it`, `a_queue_for_exclusive_holders_takes_no_more_once_it_is_overloaded` and `a_queued_racer_learns_that_it_has_lost_although_its_coordinator_never_saw_the_race`.
The seed must now commit 13 a second.

**What is still open.** The seed is an expected failure in `tools/simulator/tests/overload.rs`. The median of what it admits in the surge is 500 ms, against an aim of 100, and few requests are prompt two seconds afterwards. A loser whose guard is on its anchor can still use up a turn. [A later fix](order-of-locks-turns-round.md) has newer figures.

**Wrong guesses.** Each of the three changes had been tried alone or in another form, and seemed not to help, because the other causes remained. These were tried and not kept:

- Ordering the locks by shard alone, for all keys or only for those that are overwritten, and ordering every batch that had waited.
- Giving up a waiting attempt as soon as another of its keys is reported hot, and taking every contended key for hot.
- Admitting the newest first wherever a window is below one request, believing in a race for three seconds, and trying the guards of attempts that wait in a shard every 20 ms.

**The cost.** The closed loop's rate of answers fell by 20% to 55% in the three seeds above. It is measured over a few dozen prizes, and varied from 1,100 to 3,100 among similar builds.
On three real nodes of a busy machine, 24 or 96 clients that all overwrote the same two keys committed 12% to 28% less, in two runs of each, and were refused about as often.
A transaction that overwrites an overloaded key is no longer served in order of arrival, and may get `OVERLOADED` while newer ones commit. No format changed.
