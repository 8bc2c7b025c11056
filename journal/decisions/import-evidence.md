# How an import knows that it saw every write

**Conclusion.** An import reads only masters, and exits with 0 only once every replica that it has seen has acknowledged something that its master sent after the import was told to end. It also [accounts for every link](#counting-links) that has ended meanwhile, at masters and at replicas.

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

## Counting links

Three rules in turn knew replicas by their addresses: a set, a count at each address, and a count with vacancies. Each missed a failover, and the last two failed imports needlessly. An address does not name a replica.

A promotion ends the replica's link. Redis counts the links that it has accepted, in `sync_full` and `sync_partial_ok`, so that count less the listed links is how many have ended, however seldom it is asked. Dumps that tools fetch with `SYNC` are left out.
The import asks each replica twice a second for its run and for the name of its own link. A run that has had three links explains two that ended. The import succeeds only if all are explained, and every listed link acknowledges a later offset. It does the same for the links that each replica has accepted.

A replica that cannot be asked explains nothing, and may have replicas. To fail would make an import impossible behind a NAT, and to exit with 0 would be a guess, so the import finishes and exits with 3.

To refuse every master that has ever lost a link would refuse nearly every old one. Only one that has had replicas and has none is refused.

## What is left

A replica that crashes cannot be told from one that was promoted, so both fail the import. [Some failovers from before the import](../bugs/import/import-after-old-failover.md) leave no trace.
