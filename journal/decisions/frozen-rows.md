# A parent keeps its rows until its child serves

**Conclusion.** A split's cut gives the slots away, but only freezes their rows. The parent deletes them in the entry that records the child's `Serving`. A child that cannot take the handover says so, and the parent copies the frozen rows again, with the ledger of the same cut.
So every log that has a cut also has the rows, or the child's word that it served.

**The problem.** A recovery could [revive a cut](../bugs/recovery/revived-cut.md) that was older than the child's copy. Neither side then had the rows that the handover built on.

| option | verdict |
|---|---|
| Prove that the cut never committed, and discard it | Built first. There is no proof across a rebuild, for a late copy or among old disks. It stays where there is a proof, since keeping such a cut [tore trades](../bugs/recovery/revived-cut-tears-trades.md). |
| Let the child keep each earlier copy | Argued. A group's rows have one set of names, and any number of cuts can be stranded. |
| Copy again whenever the child's report does not fit the handover | Argued. A late report would make a sound child drop its copy, in an ordinary split. So the child refuses a named handover instead. |
| Wait for every replica of the child before the second handover | Argued. Nobody serves those slots meanwhile, and after a recovery a replica is often missing. A majority is enough. |
| Freeze without a gate | Argued. A leader of 0.2.0 would take `Serving` and leave the rows for ever. |
| Make no cut until the upgrade is finalized | Argued. Leaders of 0.2.0 would still cut, and a cluster that needs a split could not have one. |

## Who could meet a frozen row

Every range that a shard reads from its engine was checked.

| reader | why it is right |
|---|---|
| requests that name a key or an ID, and scripts | They were already judged by the slots that the shard owns. |
| counts | The cut takes the keys off the count, as before. |
| scans, and a backup's pages | Both already passed over those slots, since the engine lags the cut. |
| scans of a pinned snapshot | These did not. A snapshot now remembers where the shard ended as it was made, since one from before the cut must still list the child's keys. |
| expiry, and the sweep after an earlier cut | No such key is expired. The sweep, which would delete their receipts and expiry times, stops at the cut and begins again once the child serves. |
| retirement of receipts | It deletes frozen ones too, and a copy carries the cutoff that retired them. |
| a restore, and the next split | Neither begins while rows are frozen. |

**The cost.** The rows take their space for one more round trip, or for as long as the child cannot serve. Each pass over the expiry index reads the overdue frozen rows again. A second copy is as long as the first, and its keys are unavailable meanwhile. None of this was measured.

If every replica of the parent is lost before the child serves, the keys of both halves are lost, as the listing says of a shard with no survivor.

## How it was tried

None of 1,500 disasters and 1,000 ordinary seeds copied frozen rows again, so only the scenarios reach that path. A trial build therefore had the child refuse every other session's handover. It made a second copy in 128 of 250 ordinary seeds and in 209 of 400 disasters, and all of them passed.
