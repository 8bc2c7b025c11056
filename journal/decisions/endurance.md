# Half an hour, a lost node, and twice the threads

**Conclusion.** Half an hour at 10,000 trades a second on one eight-core machine stayed within budget as a whole, and within `--memory`, but one of its 180 ten-second windows had a p99 of 38 ms.
The stall that once came every 604 s was the disk's, and did not come on that machine.
Going from one worker to two gave 1.8 times the rate, and going from three to six was not shown to scale. The runs that show this are from builds before `779f5c6`.

Unless it says otherwise, all of this is from before `e1a06c6`, on one virtual machine whose disk and other cores were busy with unrelated work (load 40 to 170).
Even at half its capacity the cluster's read p99 there was 5 to 12 ms, so no rate was reliably within
budget. "70% of the best" is therefore taken as 70% of the 2,250 a core that was aimed at; about 3,500 a core can be sustained.

## Half an hour

    SERVER_CPUS=0-5 CLIENT_CPUS=6 THREADS=2 WATCH=60 NODE_FLAGS="--memory 1GiB" \
      scripts/bench peak --rate 9500 --duration 1800 --warmup 10

**The aim was no ten seconds with a p99 over 100 ms, and this run missed it:** 14 of its 180 windows were over. In the median window,
p99 was 20 ms for transactions and 12 for reads. 17.1 million committed, at 445 µs each, with no error and none given up.

| seconds | worst p99 | what else happened |
|---|---|---|
| 320 to 410 | 8.9 s | A compiler took the servers' cores. Their priority was raised for the rest of the run. |
| 570 | 135 ms | Nothing known. |
| 900 to 920 | 3.5 s | A bulk load into tmpfs ran on other cores. |
| 1,470 to 1,490 | 0.9 s | The same, and a build. |

The last two are coincidences in time and no more, since other such loads did no harm. RocksDB logged no stall, no leader changed, and each
backlog was cleared without help. The machine is the likely cause, but **only a run on a quiet one can show that.** This one was made before catching up was paced.

| one node, MiB | 1 min | 10 | 20 | 30 |
|---|---|---|---|---|
| resident (`--memory` is 1,024; the most on any node was 841) | 553 | 769 | 781 | 796 |
| log | 338 | 485 | 349 | 349 |
| engine | 528 | 1,098 | 1,527 | 1,966 |

The engine ended with 1,403 MB of receipts' tables, for 17.3 million: **81 bytes a receipt** on each replica, with this workload's IDs,
index and filter included. Everything else stayed near its first size. A compaction briefly adds up to 400 MiB.

Afterwards every acknowledged ID was found committed, and every coin and item was in its place.

## Half an hour, again

    WATCH=60 NODE_FLAGS="--memory 2GiB" scripts/bench peak --rate 22000 --duration 1800 --warmup 10

This was at `b4651ae` with link-time optimisation, after the changes in [read-tail](read-tail.md) and [staging](staging.md), on 12 cores of an Intel machine.
Its other cores ran builds and fault tests, mostly on tmpfs. The rate is 70% of the 31,000 or so that short runs had kept within budget.

**The half hour as a whole was within budget, and one window still missed the aim.** 39.6 million trades committed at 334 µs each, with a p99 of 7.0 ms, and of 4.0 for reads.
Nothing failed or was sent twice. At 590 s no commit was seen for 135 ms, and that window's p99 was **108 ms**. The seconds on either side had 8 and 5 ms.
Seconds 1,194 and 1,798 had 91 and 96 ms, so **something happens every 604 seconds,** or 13 million trades. The cause is not known, and the nodes' logs were not kept.
The generator was not late, RocksDB's ten-minute statistics are off, and a bare sync on that disk saw nothing one period later.
Eleven minutes at `2022aed`, on tmpfs, had no such second. That run had 20 bad ones of its own from 279 s, up to 1.1 s, while a cold build and the tests had the other cores. The worst whole minute had 16 ms, and a read p99 of 5.5 was the worst.

| one node, MiB | 1 min | 10 | 20 | 30 |
|---|---|---|---|---|
| resident (`--memory` is 2,048; the most on any node was 1,701) | 838 | 1,325 | 1,558 | 1,634 |
| log | 673 | 724 | 1,082 | 749 |
| engine | 594 | 1,539 | 2,539 | 3,886 |

The engine grew by about 90 bytes a trade, which is its receipt. All 39.8 million acknowledged IDs were then found committed, and every coin and item was in its place.

## The stall every 604 seconds

    scripts/sync-probe /tmp &
    NODE_FLAGS="--memory 2GiB" scripts/bench peak --rate 22000 --duration 630 --warmup 10

The run was repeated on a quiet AMD machine, after [receipts were put in order of time](receipt-order.md), beside another process that synced a small file a hundred times a second.
It was within budget, with a p99 of 7.1 ms and 4.3 for reads. **None of its 63 windows had a p99 over 25 ms;** the worst had 23.
One second stood out, with 81 ms. That was second 584, and in that same second the bare sync took 59 ms. It was the probe's only slow sync, and it never overslept.

**So the stall is the disk's: every sync on it waits, whoever makes it.** It is not a worker, a lock or the generator. Three nodes share that one disk here, which is why all commits stop.
What makes the disk pause is not established. The time has outlived a change of the engine's layout, and nothing in Tallyport has such a period, which points at the virtual machine.
But it has twice come about 610 s after the nodes started, which points at them. The probe alone, for half an hour on an idle machine of that kind, would tell.

A third run, of `46f7e9c`, put three nodes and the generator on one eight-core machine of another kind, for half an hour at 10,000 trades a second. That rate was a guess, since the machine's best rate was not measured.
It committed 18 million trades with a p99 of 5.7 ms, and 2.6 ms for reads. **No stall came at any multiple of 604 s,** and the probe on a second, idle machine saw none either.
So the period belongs to the earlier machines and not to Tallyport. One window still missed the aim, with 38 ms at second 985, while the probe saw no slow sync. Its cause is not known.

## Losing a node

    SERVER_CPUS=0-8 THREADS=3 OUTAGE="5 12" scripts/bench peak --rate 14000 --duration 32

The loss was never the trouble. In every run commits resumed after 0.7 to 0.8 s, no request failed, and within
4 s the p99s were back where they had been. A new leader's cold cache did not show. **The return was the trouble.**

| worst second's p99, ms (transactions / reads) | as it catches up | as it takes its leads back |
|---|---|---|
| at first: 9 cores, 12,000/s | 172 / 160 | 34 / 45 |
| leads return in turn, over 4 s: 11,000/s | 78 / 73 | 65 / 72 |
| and old caches are freed off the worker: 14,000/s | 204 / 193 | 51 / 57 |
| the same on 4 cores and tmpfs, 7,000/s, three runs | 80 / 98, 144 / 180, 207 / 212 | 40 / 40, 59 / 60, 27 / 29 |
| **and catching up is paced,** three runs | 23 / 11, 31 / 18, 46 / 36 | 31 / 33, 28 / 30, 27 / 28 |
| the same on 9 cores and the disk, 14,000/s | 36 / 44 | 44 / 55 |

A fourth paced run was spoilt by a compiler on its cores, and reached 1.5 s.

- **Pacing is what helped.** Eighteen leaders each sent twelve seconds' entries at once, ahead of requests on the same links.
  Now a follower gets three times what its group commits, and all that it can take if the group is waiting for it.
  The price is that a node which was away for ten seconds needs up to five to be a full replica again.
- **Returning leads in turn showed no gain** that stands out from the noise, and nor did freeing caches elsewhere. Both stay on
  argument: six cold caches should not start together, and a worker should not stop to free hundreds of thousands of fields.
- **The return still breaks the read budget** for about ten seconds, at 10 to 55 ms, much as the first seconds of any run do.
  The returned node has nothing cached at all. That guess was mostly wrong: see [leader transfer](hand-over.md).

## Twice the threads

    THREADS=2 SERVER_CPUS=0-5 scripts/bench swap --players 50000 --connections 512 --duration 10

| workers a node | cores | connections | committed/s | CPU µs a commit | cores busy |
|---|---|---|---|---|---|
| 1 | 3 | 256 | 6,220 | 400 | 2.5 |
| 2 | 6 | 512 | 9,679 | 497 | 4.8 |

**That is 1.56 times, against an aim of 1.7,** from one pair of runs. Neither filled its cores, and twice the connections
on the same players conflict more, so the threads may not be what limits it.

A first try offered 40,000 `peak` transactions a second to both, and got 11,600 and 21,100. That ratio of 1.8 is not
to be trusted: overloaded nodes served 14 and 8 reads a commit, not 5.

Three more pairs on 12 quieter cores (`swap`, 768 workers, 15 s, 12 shards) did worse. One worker a node committed 13,982, 13,801 and 13,865 a second,
and two committed 17,645, 17,449 and 16,621: **1.2 to 1.3 times.** With 60,000 `peak` transactions offered, the ratios were 1.8, 2.4 and 1.4, and as
untrustworthy as before.

At `88d49ff` the cores and the connections were doubled with the threads, and each node had its cores to itself. These runs took 8 s, on a host that other tenants disturbed.

    THREADS=1 SERVER_CPUS=0-5  scripts/bench swap --pipeline 1 --connections 128 --duration 8
    THREADS=2 SERVER_CPUS=0-11 scripts/bench swap --pipeline 1 --connections 256 --duration 8

| committed/s (p99 ms, CPU µs) | one worker a node | two | ratio |
|---|---|---|---|
| first pair | 9,197 (12.0, 440) | 16,177 (16.6, 474) | **1.76** |
| second pair | 9,392 (11.8, 439) | 17,074 (16.3, 445) | **1.82** |

**From one thread to two the aim is met. From three to six it has not been shown.** Three on 12 cores keep `peak` within budget at 27,000/s, so six on 24 should at 46,000.
In 10 s runs on that host they committed 46,000 with a read p99 of 7.1 ms, and 54,000 with 14.3; transactions had 9.6 and 14.2.
At `b4651ae`, also disturbed, six committed 50,000 with 7.9 ms, and on `swap` 24,745 a second (p99 46 ms) against three's 20,167, which is 1.2 times.
