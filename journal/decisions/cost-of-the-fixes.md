# What the fixes since f4bd482c cost a trade

**Conclusion.** No cost shows above the noise, which is about a tenth.

| commit | median trades a second | range of four runs |
|---|--:|---|
| `f4bd482c` | 44,400 | 37,100 to 48,400 |
| `bc2fdf7d` | 42,700 | 39,400 to 49,200 |

The two ran in turn on an otherwise idle machine of 32 cores, with three nodes on 12 of them. Both were built with `--profile quick`, so the figures are below those of a release.

    BINARY=target/quick/tallyport CLIENT_CPUS=24-31 scripts/bench peak --async --threads 8 --closed-loop --connections 3072 --duration 10

This workload has no scripts. What a fix costs those is in its own entry.
