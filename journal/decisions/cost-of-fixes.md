# What the fixes since `f4bd482c` cost in speed

**Conclusion.** `peak` probably lost about 5% of its rate in a closed loop, and `market` shows no clear change. Single runs of one build differ by more than that, so only the direction is fairly sure: all four medians of `peak` were lower. No fix was changed for speed, and the loss was not traced to any of them.

## Method

There were two comparisons. In each, the builds took turns three times on a 32-core AMD EPYC virtual machine that ran nothing else, the old one first. Each was built by its own `make build`, and used its own generator. Three nodes had four cores each, and every run had a fresh cluster and passed its check.

    scripts/bench peak --async --threads 9 --give-up 3 --rate 40000 --duration 30
    scripts/bench market --threads 9 --closed-loop --connections 512 --duration 5
    scripts/bench market --markets 1 --threads 9 --closed-loop --connections 512 --duration 5
    scripts/bench peak --multiplex --threads 9 --closed-loop --connections 1024 --duration 3
    CLIENT_CPUS=24-31 scripts/bench peak --async --threads 8 --closed-loop --connections 3072 --duration 10

The new script ran both builds, since the old one [refuses `market`](../bugs/load/bench-refuses-market.md). Each cell has the three turns in order. Rates are thousands committed a second.

## `352e572f`

| | `f4bd482c` | `352e572f` | ratio of medians |
|---|---|---|--:|
| `peak` with `ASYNC` | 91.9; 67.1; 90.1 | 91.6; 79.3; 79.3 | 0.88 |
| its CPU for a commit, µs | 127; 163; 130 | 126; 149; 148 | 1.14 |
| `peak` on shared connections | 45.0; 38.7; 44.2 | 43.2; 44.7; 41.5 | 0.98 |
| 200 markets | 29.0; 33.6; 31.5 | 35.4; 25.4; 33.0 | 1.05 |
| one market | 11.2; 11.4; 11.8 | 11.0; 10.8; 12.5 | 0.97 |
| p99 of trades at 40,000, ms | 9.5; 6.9; 45.3 | 5.2; 6.5; 5.9 | |
| p99 of reads at 40,000, ms | 2.8; 2.0; 2.8 | 1.8; 2.3; 2.0 | |
| the turn's wait for the host, s | 14; 40; 2.9 | 0.5; 12; 0.9 | |

## `ea86948a`

This build also [keeps commits for lagging voters](../bugs/recovery/trimmed-commit.md), which changes the path of every trade across shards.

| | `f4bd482c` | `ea86948a` | ratio of medians |
|---|---|---|--:|
| `peak` with `ASYNC` | 88.0; 97.8; 99.2 | 92.6; 86.6; 94.5 | 0.95 |
| its CPU for a commit, µs | 133; 118; 117 | 126; 136; 124 | 1.07 |
| `peak` on shared connections | 44.8; 47.0; 44.5 | 42.5; 44.1; 42.8 | 0.96 |
| 200 markets | 31.6; 32.6; 33.1 | 30.9; 36.4; 34.1 | 1.05 |
| one market | 10.7; 12.5; 12.1 | 11.4; 11.4; 12.0 | 0.94 |
| p99 of trades at 40,000, ms | 12.4; 5.2; 5.8 | 5.6; 5.7; 4.9 | |
| p99 of reads at 40,000, ms | 4.7; 1.7; 1.9 | 1.9; 1.9; 1.7 | |
| the turn's wait for the host, s | 31; 0.4; 0.6 | 0.7; 0.4; 0.5 | |

The host disturbed the old build more than the new one in both comparisons, which flatters the new one.

## What was not measured

The highest rate within budget was not sought, so the manual's 61,000 is still that of `f4bd482c`'s release. Drops, plain commands, backups and large clusters were not run. A few small fixes came after `ea86948a`. Each bug's entry has the costs that these workloads do not meet, of which the largest are those of scripts that call `TIME`.
