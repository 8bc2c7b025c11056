# Five seeds that fail for unknown reasons

Five seeds of the simulator fail, two of them with an untrue listing of `recover`; their causes have not been traced, and they are open.

**How they showed.** They came from about 22,000 ordinary seeds and 10,000 disasters, and all fail at `eac4f81`.

| seed | what breaks |
|---|---|
| disaster 710003321 | A write is listed both as applied by the recovery and as not applied, and is absent. |
| disaster 710005476 | A transaction is wrongly called half applied. |
| 700002808 | A restore still gets `UNAVAILABLE` for one shard a minute after it began, though the faults have ended. |
| 700007972 | A shard that should have a majority answers `UNKNOWN` during a partition. |
| 680002113 | A purchase of a hot item gets `UNKNOWN` with no fault. |

**What is known.** The last also fails at `d017cc9`. The two before it pass there, but take another course, so it is not known whether the later changes to claims caused them. No fix has been tried.

**The tests** are in [`open_seeds.rs`](../tools/simulator/tests/open_seeds.rs), and are expected failures. Trace each seed before changing the core, since a change alters its course.
