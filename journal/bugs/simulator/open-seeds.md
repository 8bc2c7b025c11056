# Five seeds that failed for unknown reasons

Five seeds of the simulator failed at `eac4f81`, two through bugs of the system and three through faults of the simulator, and all five have been traced.

**How they showed.** They came from about 22,000 ordinary seeds and 10,000 disasters.

| seed | what broke | the cause, the fix and the test |
|---|---|---|
| disaster 710005476 | A transaction was wrongly called half applied. | [Two shards chose one timestamp](../recovery/recover-same-timestamp.md). |
| 680002113 | A purchase of a hot item got `UNKNOWN` with no fault. | [A new replica on a trusted disk deposed its leader](../old-disks/trusted-newcomer.md). |
| disaster 710003321 | A write was listed both as applied and as not applied. | [The check counted the listing of a command that changed nothing](../recovery/recover-abandoned-listing.md). |
| 700002808 | A restore still got `UNAVAILABLE` a minute after it began. | [A simulated link kept the pace of a storm that had ended](simulator-checks.md). |
| 700007972 | A shard with a majority answered `UNKNOWN`. | [The seed had shrunk `gc_delay` to 10 ms](simulator-checks.md). |

**The wrong guesses.** The last two were suspected to come from changes to claims, and 710003321 from asking coordinators for their commits. None did.

The seeds themselves are no longer tests, since any change to the core alters their course.
