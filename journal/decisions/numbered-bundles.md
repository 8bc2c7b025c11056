# Numbered bundles: shortening the turns

**Conclusion.** A much hotter counter is locked last, and the next anchor shows its majority before it is given a counter. On three nodes numbered bundles rose from about 33,000 a second to about 70,000, though other work on speed landed in between.
Twenty simulated machines hold 20,000 a second if a round trip takes 3 ms. They commit 18,000 at 5 ms and 14,000 at 7 ms, and that limit belongs to the design. Twenty-two real machines [sold 19,960 of 20,000 offered](pressure.md).

**The problem.** `drop --bundle --numbered` committed 33,000 purchases a second on three nodes, and 2,600 on 22 machines. The aims were 50,000 and 20,000.
Each purchase reads back two of 200 counters. One is on its anchor, and the other is [delegated](counter-delegation.md) to one anchor at a time. A turn serves any number of purchases, so a counter's rate is not what is limited. Its *delay* is:
about the length of a turn, times the number of anchors that are waiting. Requests are refused when that nears their deadline of two seconds. More shards mean more anchors, and a slower network means longer turns, so a large cluster suffers twice.

## Where a turn's time went

1. The participant logs the members' intents, which is one round of consensus, and tells their coordinators.
2. Each coordinator [confirms its anchor's majority](anchor-confirmation.md). A purchase that did not wait has done this already. One that had waited began only now, which took two round trips while it held the counter.
3. The Decide waits at the anchor if *that* counter is delegated, for a turn that may itself be waiting. In order of shard, the hottest counter is as likely to be delegated as any other, and so a third of all purchases could wait in such a chain.
4. The anchor logs its decision and tells the participant.

Besides, a purchase that had waited for half a second had not heard from its anchor in that time. It took the anchor for dead, gave up the counter that it had just been granted, and queued again.

## Options

A throwaway queueing model, with no deadlines and no limit on CPU, compared the designs first. It gave these mean and 99th-percentile delays, in ms, with stage 2 left out.

| | 18 shards, 50,000 a second, turns of 5 ms | 200 shards, 20,000 a second, turns of 16 ms | verdict |
|---|---|---|---|
| lock in order of shard | 70; 230 | 790; 2,727 | the design at `68ee86e` |
| in order of rank, which is the logarithm of the rate | 59; 175 | 307; 1,455 | **chosen** |
| in exact order of popularity | 56; 162 | 273; 796 | Coordinators cannot agree on it, as [the first design](deadlock-avoidance.md) found. |
| by rank, with a turn for each anchoring key and not each shard | 94; 369 | 343; 1,853 | More turns cost more than shorter chains save. |
| by rank, serving the group with the most total waiting | 52; 210 | 257; 1,575 | It gains little, and wound-wait needs the oldest to go first. |
| by rank, with intents logged while they wait | 37; 120 | 152; 615 | The model flatters it. A grant must still wait for the Decides that ran just before it, and for proof that its leader still leads. |

One more option removes the turns altogether: give every bundle the same anchor, whether or not it has a key there. It was argued and not built. A shard that a purchase never touched could then keep it from settling, which breaks the fifth promise.

## What was built

These figures are from the simulator's `Bundle` pattern, run open-loop with the overload check's own judgements left out: 20 nodes of 5 workers, 200 shards, a round trip of 3 ms and 20,000 purchases offered a second.
Each is one second of one seed, 2.5 s after a cold start. The first four rows have the earlier admission control.

| | commits a second | p50; p99, ms |
|---|---|---|
| in order of shard | 8,974 | 280; about 2,000 |
| in order of rank (`f42403c`) | 17,584 to 18,979, as the lowest rank ends at 128 or 32 requests a second | 308 to 331; over 1,000 |
| that, with no confirmation at all, which is unsafe for availability and only a bound | 20,060 | 157; 953 |
| by rank, with the next anchor confirmed during the turn before (`22c888e`; the lowest rank ends at 64) | 19,923 | 100; 581 |
| the same, with [today's admission control](admission-control.md), for two seconds | 19,834 | 102; 579 |

Offered 26,000, the fourth design kept up too, with a p99 of 891 ms. All of the rows have two smaller changes. A write that will hold nothing passes every waiter but an expiry (`7789d97`), and a quiet anchor is asked before it is given up (`df8fb09`).

**Ranks.** Ranking by heat [had been tried and dropped](lock-table.md#the-order-of-locks), because each coordinator judged for itself and they disagreed. Now the key's shard decides, from a smoothed rate, and a rank changes only when the rate has clearly left its range.
Equal ranks go in order of shard. A shard tells a coordinator the rank before it lets an attempt hold the key or wait for it, and an attempt that finds that it has locked out of order gives way at once.
The price is paid while rates are changing. Two equally hot counters had a p99 of 702 ms, against 157, in the first seconds of a simulated sale, and 126 against 125 afterwards. Random steps on four hot keys lost 22% of their rate in one seed's first seconds, and races doubled theirs.

**Shards are ranked, and not keys.** At first a transaction's part had the rank of its hottest key. With a hot and a cool counter on one shard and a middling one on another, a purchase of all three then locked the cool one last,
and a purchase of the other two locked it first. Each such deadlock lasted 50 ms. Since `7e259c1` a shard reports one rank, that of its hottest key. Purchases of three of nine counters rose from 500 a second to 2,846 on a crowded machine, and their retries fell from 0.45 a commit to 0.01.
Bundles of two were up to 7% faster in the simulator's overload seeds 7, 15 and 23. On three real nodes of one core each they committed 15,065 and 18,115 a second, against 16,091 and 18,201 in the runs just before each. The figures for twenty machines and for 12 cores were taken before this change.

**Next in line.** When a delegation begins, the shard tells the waiters of the next anchor, and their coordinators ask that anchor for a majority then. So the evidence is at most about two turns old when it is used.
Keeping it for 100 ms would have been simpler. But every counter has waiters for every anchor, so an anchor that lost its majority would then have been handed most of the sale's counters, and would have blocked them until it returned.

## On real processes

Three nodes shared 12 cores, while compilers used the rest of the machine and its disk. These are single runs of 4 to 10 s, and every check of IDs, coins, stock and serial numbers passed.

    scripts/bench drop --async --bundle --numbered --players 50000 --give-up 2 --closed-loop --connections 12000

| | commits a second | p99, ms |
|---|---|---|
| in order of shard | 32,891, with a tenth given up | 2,023 |
| in order of rank | 42,921 | 1,753 |
| with "next in line", today's admission control, and workers that poll; two runs | 67,519, and about 75,000 | 561, 520 |

Offered 50,000 a second, they keep up. Most seconds after the start had a p99 of 45 to 180 ms, and 18 to 35 ms with the data in memory instead of on the shared disk.
But each of three runs had a stall or a backlog, from which it recovered, so the p99 of a whole run was 0.4 to 2 s. The cause of the stalls was not established. The same machine stalled the plain drop too.

## What failed, and what is left

At a round trip of 5 ms the simulator commits 18,000 of 20,000, and at 7 ms 14,300, after seven seconds on 160 shards. There a turn and its wait take 60 ms, a cold counter has dozens of anchors, and its cycle passes the deadline. Nothing collapses: the purchases of the coldest items are refused.

- **A wrong guess: that stalls cooled the keys and shuffled their ranks.** Letting ranks fall only after a fall of eight times changed nothing (14,714 against 14,343). Reporting the rank again at the grant, and not counting retries, gave 15,299 at 7 ms and 16,582 at 5 ms.
- **A longer grace before wounds.** At 7 ms most wounds hit turns that are merely slow. But 150 ms gave 5,874 a second and 400 ms gave 2,641, against 8,394, four seconds after a cold start on 200 shards. Real deadlocks remain while ranks are settling, and a whole chain stands behind each.
- **Not wounding an attempt that believes itself to be in order** gave 7,722 at 5 ms, for the same reason. Probably a rank changes between the reports that two attempts hear, so that each believes it.
  Fixing a counter's rank for the length of each delegation would make that check exact, and is the next thing to try. At 7 ms, more attempts give way than commit.
- **A cold start is slow.** Ranks take a second to settle, and admission's windows grow once in each round trip, which here includes the wait for a turn. At 50,000 a second, the first two seconds of the worst run committed 18,000 and 43,000, and the backlog took three more.

A sale that needs more should give its counters one hash tag, or a few, as [the guide](../../docs/learn/hot-keys.md) says. That leaves few anchors, or no delegation at all.
