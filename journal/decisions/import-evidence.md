# How an import knows that it saw every write

**Conclusion.** An import reads only masters, and exits with 0 only once every replica that it has seen has acknowledged something that its master sent after the import was told to end.

## The problem

[Three](../bugs/import/import-sentinel-failover.md) [different](../bugs/import/import-cut-off-master.md) [faults](../bugs/import/import-lagging-replica.md) let an import exit with 0 without acknowledged writes. Each time, it took the absence of bad news for proof.

## The options

Only the chosen one was built. The others were judged on paper.

| option | for | against |
|---|---|---|
| Read a replica, and wait for its master's offset. | It spares the master. | The master must be watched as well, and a full resynchronisation looks like a flush. |
| Ask Sentinel. | It also knows of a failover from before the import. | It needs more addresses and passwords, and misses a promotion by hand. |
| Ask each replica for its role. | It takes no time. | The import may have no route or login to the replicas. |
| Wait until the master reports a small `lag` for each replica. | It takes two seconds. | An acknowledgement that was delayed on its way looks fresh. |
| **Wait until each replica acknowledges a later offset.** | It relies on no clock, and needs no new right. | An idle master sends something only every 10 seconds. |

## What is left

A replica that crashes cannot be told from one that was promoted, so both fail the import. Outside a Redis Cluster, a master whose replicas had all left before the import began looks like one that never had any.
