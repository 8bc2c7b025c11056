# A wait ended by itself while `trust-disk` was rebuilding its group

**Fixed, but for a narrow case.** A replica that has been read for a rebuild now helps to elect nobody until the rebuild has come, or ten seconds have passed.

**How it showed.** Seeds 8202761 and 8302955 broke `Durable` at `8ef13f52`, both with `--prefer-availability`. Every node was up, but a slow disk delayed one witness's grants, so the nodes trusted their disks.
The grants came after the logs had been read, and after the last poll had found no leader. A shard elected one and committed entries, and the plan was applied 50 to 70 ms later. A follower was then beyond the cut, and stopped as diverged.

In both seeds that leader was also the rebuild's source, so the alarm was false. With any other leader, the source could have lacked acknowledged writes.

**The cause.** The fence keeps absent nodes from changing a group after it has been read. Nothing kept the survivors themselves from doing so.

| option | verdict |
|---|---|
| Poll again just before the plan is applied | Argued. There is such a poll, and its answers are always a little old. |
| Take the cut from the source when it obeys | Argued. It ends the false alarm, and not the loss. |
| Hold every silent replica that is read | Argued. An attempt that lacks trusted disks reads them every few seconds, so it would hold them for good. |
| **Hold those that are read after the fence** | Chosen. A group that needed no rebuild before the fence is spared, and the attempt begins again if it then needs one. |

A held replica goes on asking and claiming. It takes part as soon as a witness leads, so a rebuilt group gets its voters back at once.

**What is left.** The hold is in memory, and ends. The race is open again if a held replica's process restarts before the plan is applied, or if that takes over ten seconds. The follower then stops as diverged, and keeps its files.

The test is `replicas_that_were_read_for_a_rebuild_elect_nobody_before_it_and_follow_it_at_once`.
