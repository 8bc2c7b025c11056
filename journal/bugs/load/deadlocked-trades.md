# Trades deadlocked until their deadlines, and a SIGTERM got the blame

Trades that moved items between a dozen hashes, and read back a version counter beside each, sometimes waited for two seconds and got `OVERLOADED`. It is fixed.

**How it showed.** The audit broke P65, since some of those refusals came near a SIGTERM. This reproduced it in four runs of four:

    tools/audit/check BINARY promises -history -delay=1ms -faults=term -seed=9112679056089 -seconds=50

The record showed trades of over a second throughout, even before the first signal, and one of the refused trades had begun 0.6 s before its SIGTERM.
A scratch build then logged every message of every attempt. In one stall, all five trades that were refused had been told `Busy` by one shard within 3 ms, when they were 0.7 to 1 s old.

## Three causes

1. **Two orders of locks.** A batch that guards a key and overwrites it is a claim, and is locked first if its other keys are not hot. A trade's source hash was hot and its counter was just too cool, so the counter was locked first too.
   Trades for which that hash was the destination locked the same counter in the order of ranks. One attempt held the shard that others locked last, and waited for an earlier one, for half a second. The log does not say which batches were claims, so that is inferred from the order and from the trials below. Each side believed that it was in order, so only a wound ended the deadlock.
   A batch that reads back a counter is now no claim.
2. **A grace that fed on itself.** A wounded attempt in a hot key's queue gets [twice the longest recent wait](hot-key-stalls.md), up to half a second. A wait behind a deadlock counts as such a wait. In the trace, one deadlock lasted 120 ms after its wound and the next 273.
   Coordinators can still disagree about the order of cool counters, so an attempt that locks a counter which it reads back now gets no extra grace.
3. **A pause as long as the request was old.** After `Busy`, a transaction paused for 0.5 to 1.5 times its age, so one refusal at the end of a stall used up its deadline. The pause now starts at 10 ms and doubles with each refusal, and its age only bounds it.

Each has a test that fails without the fixes, in `lock_order.rs` and `wounds.rs`.

## What each change gained

These are single runs of 20 s on four cores of a very busy machine, with quick builds. The rows of the first table ran one after another, so the machine's noise is in them.

| change | trades | p99, s | over 1 s | refused |
|---|--:|--:|--:|--:|
| none | 1,913 | 1.99 | 147 | 13 |
| the pause alone | 2,125 | 1.35 | 116 | 0 |
| the claim alone | 3,193 | 0.57 | 0 | 0 |
| no extra grace for anybody, alone | 2,974 | 0.55 | 0 | 0 |
| the claim and the pause | 3,294 | 0.39 | 0 | 0 |

The claim and the pause were not enough. They broke P65 in one of three full runs, with five trades refused, while other work slowed even plain payments threefold. So two clusters were run at once on the same four cores.

| the claim, the pause, and | over 1 s, against the cluster beside it | longest, s |
|---|---|---|
| no extra grace for anybody | 3 against 20 | 1.10 against 1.60 |
| none for a counter's holder, until its Decide | 1 against 29 | 1.00 against 1.81 |

The narrower rule was kept, and extended to the wait of the Decide, since long queues for overwritten keys were the reason for that grace.

## Before and after

These are full runs of the command above. The last run of the old build came after those of the new, since the machine had grown quieter.

| build | trades | p99, s | longest, s | refused | P65 |
|---|---|---|---|---|---|
| old | 4,572; 4,668; 4,207; 5,053 | 1.62; 1.33; 1.87; 1.51 | 2.05; 2.02; 2.05; 2.02 | 10; 6; 24; 5 | broken in all four |
| new | 7,898; 10,154; 6,444 | 0.24; 0.22; 0.35 | 0.45; 0.38; 0.57 | 0; 0; 0 | kept in all three |

## Wrong guesses

- **That a waiter was lost with a line, or with its room, as a leader changed.** The five traced trades were waiting in locks or pausing.
- **That it had come in since `dd7dba1e`.** Claims and the grace are both older than that commit, so its audit was probably lucky. That build was not run again.

## What is left

On starved cores, an ordered connection can be offered more than it is served. Its commands are then refused, as is intended, and the audit counts that against P65 if a SIGTERM is near.
That broke three of the four runs that shared their cores with a second cluster, and the run with the pause alone. With three clusters on those cores, trades were refused under every variant that was tried.
