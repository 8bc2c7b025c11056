# The baseline

**Conclusion.** The first complete version, `dfa01fd`, kept `peak` within budget at 6,000 trades a second, or 500 for each core. It is a point of comparison only.
[Performance](../../docs/performance.md) has the current figures.

`dfa01fd` is the first commit that did all of the first version: a replicated cluster that settles cross-shard trades,
its simulator, and the three workloads. Later versions are measured against it.

    git worktree add ../baseline dfa01fd && cd ../baseline && make build
    scripts/bench peak --rate 6000
    scripts/bench swap --connections 128 --pipeline 1
    SERVER_CPUS=0-17 scripts/bench drop --rate 50000 --connections 2048 --budget 100 --threads 8

Three nodes share 12 cores (18 for `drop`) of a 32-core AMD EPYC virtual machine, with that commit's default of one worker a core.
Runs took 60 s unless marked, and every check passed.

| | committed/s | p99, ms | read p99, ms | CPU µs a commit | |
|---|---|---|---|---|---|
| `peak` at 6,000 | 5,977 | 6.4 | 4.1 | 1,305 | **within budget: 500 a core** |
| `peak` at 8,000 | 8,010 | 7.8 | 5.4 | 1,043 | reads over budget |
| `peak` at 8,000 | 8,025 | 8.2 | 5.7 | 1,057 | reads over budget |
| `swap` | 10,651 | 16.2 | 4.4 | 898 | |
| `swap`, 30 s | 11,251 | 16.9 | 3.9 | 858 | |
| `drop` | 49,994 | 31.5 | | 260 | other tenants took 109 core-seconds |

It kept up with 26,000 `peak` transactions a second for 5 s, at a read p99 of 66 ms. So its limit was the tail of its reads
([fast-reads](fast-reads.md)), and its workers filled the cores with thin turns at any rate ([cpu-per-trade](cpu-per-trade.md)).
[docs/performance.md](../../docs/performance.md) has the version that alternated with these runs.
