# What breaks the budget in a long run, and keeping free pages

**Conclusion.** Of the causes that lie within a node, the largest was workers' page faults. A busy node with room to spare [keeps its free pages](../../shell/server/src/resources/free_pages.rs), which took the time in slow turns with faults from 61 to 89 ms a second down to 2 to 12.
**What that gains by itself in the p99 was not established,** because the machine was too disturbed. [The final comparison](release-comparison.md) measures the whole build.
Keeping them also made workers [wake the allocator's thread in vain](time-of-a-trade.md#what-each-change-gained), so that thread is now stopped meanwhile.

## The problem

A comparison with `fd0a86f8` had found a higher ceiling, but a lower rate within budget, and a p99 of 3 seconds at 49,000 trades a second.

That was not reproduced. `1c9518f6` held 49,000 for 45 seconds, with p99s of 8.7 ms for trades and 2.7 ms for reads. The old figure came from the pair of runs in which `fd0a86f8` had 3 seconds too, and the cores waited longest for their host. So the host is the likely cause.

| suspect | finding |
|---|---|
| splits or balancing by load | The one node whose log was read saw no election or new replica in that run. A split for load needs twice the mean rate, which an even load never gives. |
| compacting level 0 after eight files | In one run of 30 seconds at 70,000 that logged it, level 0 never made the engine count as lagging. In that node's log at 49,000, RocksDB stopped writes only during the load. |
| the measure of lateness | A worker with fewer than eight peers has none. |
| the loss of `panic = "abort"` | Not measured. |

## Method

Three nodes had four cores each of a 32-core AMD EPYC virtual machine, and the generator had four. The other 16 cores, and often the disk, were full of other work. The build had thin link-time optimisation and no profile.
`0a9a00a5` logs each turn that ends over 1.5 ms after the last, with the thread's page faults and context switches, and has the settings below. These runs were for timing, and no check of the economy followed them.

At 75,000 a second, over a third of the seconds were within budget, but four of 40 had a read p99 of 77 to 150 ms. In three of those, the nine workers spent 144 to 396 ms in slow turns with page faults. Most other seconds had under 10.

`perf record -e page-faults` showed over 15,000 faults in 16 seconds, spread over every place that allocates: decoding entries, growing a vector, taking a batch. The resident size was steady, so they were pages that jemalloc had given back after ten seconds.
Any pause leaves a backlog, which needs those pages again, and the faults make the backlog longer. Turns with only two to six faults took 20 to 40 ms, presumably while the host supplied huge pages.

## Keeping the pages

Each setting ran `peak --async --rate 70000` for 22 seconds, three times in turn. Other work wrote up to 850 MB a second to the disk meanwhile. **Eleven of the twelve runs were void,** since the generator fell behind, so the p99s say little.

| | ms a second in slow turns with faults | resident MiB | read p99, ms |
|---|---|---|---|
| before | 67; 89; 61 | 987; 1,041; 1,002 | 226; 109; 96 |
| **jemalloc keeps free pages** | 12; 11; 2 | 1,321; 1,262; 1,270 | 252; 129; 68 |
| the same, and so does the C library, and jemalloc splits any free extent | 3; 2; 2 | 1,308; 1,314; 1,298 | 111; 281; 25 |
| jemalloc keeps them, and syncs are 1 ms apart | 7; 26; 0 | 1,243; 1,359; 1,234 | 1,319; 1,204; 6.2 |

The third row was set through the environment: `lg_extent_max_active_fit:20`, and the C library's thresholds for trimming, mapping and padding. It was left out, because its effect on a node that is near `--memory` was not tested.
A node whose caches are full is above the limit of three quarters, and so gains nothing.

## Tried and not kept

The settings took turns, a second at a time, in one run at 75,000 a second. Each had five seconds, and the page faults above hid any small difference in the tail.

| setting | result |
|---|---|
| at least 1 ms from one sync to the next | The log's thread took 19 to 28% of its core, in place of 29 to 46%. The median trade took about 1 ms longer, which a closed loop of few callers would pay for in rate. |
| turns at least 200 µs apart, or with no pause | Workers were busy for 73 to 83% and for 85 to 91% of the time. Neither had a clearly better tail. |
| looking up an intent after 0.1 ms in place of 1 | no clear change |
| one entry in flight, or six ReadIndex rounds | no clear change |
| windows that may stay at 256 requests | no clear change |

A wrong guess was that the generator fell behind through faults of its own. With its pages kept, it was as late, in one run.

## What is left

- Seconds in which the host takes the cores away have a long tail whatever the node does.
- A few seconds after a bulk load, the engine sometimes shares the workers' cores for a second, and reads then have a p99 of about 10 ms.
- The workers' profile is flat. Apart from polling, no function of theirs has over 1% of it.
