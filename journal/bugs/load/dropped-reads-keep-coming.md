# Dropped reads kept a worker swamped, and answers came late

After the loss of a zone, one worker of a full fleet sank under resent reads, and other nodes missed the promised 3 seconds.

**Who found it.** The simulator's `a_fleet_whose_reports_hold_nothing_back_keeps_its_goodput_without_a_zone`, once changes to relays had altered its run. The bug is older: before them the test passed at its rate of 18,000, and failed at 17,999.

**How it showed.** `m8 has left call Some(315102) unanswered`, with 14,500 served a second. Of the eight rates from 17,995 to 18,002, three failed so.

**The causes.** There were two.

1. *A dropped request told its coordinator nothing.* In the failing runs m7 led seven shards, which is more than it could serve. The test mutes reports of pressure, so only late replies could narrow a window. But a swamped worker drops a read after 0.4 s, and a resent read is timed from its last copy, so few replies looked late. The windows stayed wide, and each dropped read came back by itself. Lone reads rose from a few hundred to over 6,000 a second on m7, its backlog reached 14,000 messages and 0.8 s, and each other coordinator had thousands of calls under way.
2. *A sweep's rest delayed a call's last moment.* A call ends after 2.6 s, and the other 0.4 s are for the worker's turns. But a pass over thousands of calls is followed by a rest of up to 150 ms, in which no call ended. Call 315102, a read, was still open at the age of 2.67 s, when m8 began a turn that its host stretched to 327 ms.

**The fix.** A read that is overdue counts against its shard's window as a very late reply does, unless the leader is silent or has changed, or the read waits for a lock. And a pass lists the calls whose time will end during its rest, so each is ended on time, for one more visit.

| change | served a second at 17,999 and 18,000 | late answers |
|---|---|---|
| none | 14,509 and 14,500 | in both |
| only the fix of the rest | stopped early, and 14,712 | at 17,999 |
| that, and a shelf life of 0.15 s in the backlog | 15,278 and 14,037 | at 17,999, and the other run ended at its goodput |
| that, and a dropped read narrows the window gently | 14,358 and 14,646 | at 18,000, and the other run ended at its goodput |
| that, and it narrows the window by a full step, as now | 16,215 and 16,236 | in neither |

The two rejected trials were each a change of one value, and were not committed. All 21 rates from 17,990 to 18,010 now pass, and the worst serves 15,836 a second, where the test asks for 14,400.

**What remains.** At nine of those rates a worker still has more than it can serve, and the planner moves no leader for relief so soon after the loss of a node. Then only 45% to 78% of players are served within a second, which the test does not judge. A worker whose host stalls it for over 0.4 s can still answer late. Dropped Prepares do not count against a window.

**The tests.** They are `reads_that_a_leader_drops_narrow_its_window` and `a_rest_delays_no_call_beyond_its_last_moment`, each with a mutant.

**The cost.** Reads that the network loses also narrow a window, until replies widen it again.
