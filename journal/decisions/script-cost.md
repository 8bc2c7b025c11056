# What a purchase in one script costs

**Conclusion.** On quiet cores, `market --one-script` makes 1.07 to 1.33 of Redis's rate on 200 markets, and 0.51 to 0.54 on one. The targets are 1 and 0.5, and the aims of 3 and 1 are missed.
Scripts now [use Luau's stack directly](../../core/lua/src/bridge.rs), and a crowd that begins a new script [no longer queues in its sessions](../../core/redis/src/script_cache/habits.rs).

**The problem.** On three busy cores it had made [0.45 to 0.72 and 0.19 to 0.33](lent-keys.md#measured). Much of that was the measurement, since three replicas and their generator shared those cores with compilers.

## Rates

Three nodes of two workers had six cores that nothing else used, and 512 buyers had two more. The build had the `timing` profile, without the release's training. Redis had the same eight cores for one copy with `appendfsync always`, by `scripts/market-on-redis`.
Each run took four seconds, after two of warm-up, and its answers were checked. Redis ran just after each. The rest of the machine was busy, so runs differ by a third.

| transactions a second, and Redis's | 200 markets | one market |
|---|---|---|
| before | 20,627 and 14,961; 16,941 and 16,276 | 8,354 and 20,096; 7,534 and 16,672; 1,740 and 21,664 |
| with the cheaper calls | 14,109 and 16,276 | 10,289 and 16,672; 11,185 and 21,664 |
| and with the crowd's start mended | 21,016 and 15,793; 17,261 and 15,768; 16,153 and 15,097 | 12,547 and 23,299; 9,250 and 18,051; 8,985 and 17,277 |

So one market rose from about 0.43 of Redis's rate to 0.52. On 200 markets no gain can be told from the noise. The run of 1,740 was not traced, but its cores were idle, as they are in the stall that is described below.

## Where the instructions went

A sampling profile was flat, so Callgrind counted a copy of the `trades` example that made purchases on one market, each with its read. These are thousands of instructions for a purchase, on all three nodes and without the kernel.

| | before | after |
|---|--:|--:|
| all | 619 | 494 |
| the anchor's jobs | 392 | 295 |
| of which running the script, with the trials of its steps | 269 | 172 |
| of which evaluating those steps again | 38 | 36 |
| compiling the command in its session | 60 | 45 |

Two changes were counted together, and a few unrelated commits came between the counts.

- **The bridge.** `mlua` makes a protected call for each string that it creates while memory is limited, a reference for each argument, and a closure for each run. That was over a third of a run. The bridge is `unsafe`, and the tests of the language, the sandbox and the limits all pass through it.
- **Less copying.** A script's calls share one plan, and a key that is lent for writing is not also declared.

**A wrong guess.** The bridge at first read the same count of memory as before, which is of Luau's pages. A run was then charged 1,000 units whenever it happened to begin a page, and `a_statement_that_is_turned_round_is_charged_nothing_for_it` failed. Work now counts the bytes of objects. The limit on memory is still one of pages.

## A crowd at the start

Runs had a few replies of over two seconds. With no warm-up, one market made 1,378 and 2,020 sales in its first two seconds and 6,000 afterwards, and 385 requests were refused.
A node knows nothing of a new script, so all 512 first calls ran in their sessions and reserved the order book. Each then took its turn, and held up the calls that had begun to borrow.

| option | verdict |
|---|---|
| Leave the queue once the script is known to borrow. | Each would still need a turn in which to leave. Not built. |
| Offer loans from the first call. | A script that only reads would lock, and nothing would say which keys it writes. Not built. |
| Let only a node's first call reserve. The others try again without, and borrow once they can. | **Chosen.** The first two seconds made 3,987 and 5,508 sales, and nothing was refused. |

## What is left

One market is bound by its leader's thread, while three of the six cores are idle. Redis spends about 50 µs on a purchase, and that thread about 100.

- Luau's own loop and its interrupts take about 50,000 instructions, since scripts are compiled without optimisation and every call is metered.
- Each step is tried for the script, and then planned, locked and evaluated again with its check, which takes about 60,000. The trial could stand for the evaluation if no key has expired in between. That was not built, since the second run is what makes a wrong trial harmless.
- The same thread serves the read of the ten cheapest lots, at 33,000, and some of the clients. In a node of one worker, those clients took over a fifth of it.

On 200 markets the cores are full, at 260 to 300 µs a purchase for three replicas and their sockets. A session compiles a scripted `TXN` two or three times, and the flat step of a script is decoded again by most who look at it. Together those take about 90,000 instructions.
