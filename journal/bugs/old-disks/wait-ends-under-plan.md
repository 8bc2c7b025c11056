# A wait ended by itself while `trust-disk` was rebuilding its group

**Fixed.** A replica that has been read for a rebuild records that on its disk, and helps to elect nobody until its group has a leader.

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

**The first hold was in memory, and ended after ten seconds.** So the race was open again if a held replica restarted, or if the plan was slow to be applied. A plan can wait in the network or in the map's log for any time.

| option | verdict |
|---|---|
| Renew the hold, and give the plan a deadline | Argued. It narrows the race, but rests on clocks. |
| The source obeys only while its own hold lasts | Argued. The cut is in the map by then, so every replica that went on would stop as diverged. |
| Release the hold by raising the group's generation, which voids the plan | Argued. A plan that founds a new group for the map is not ordered with that edit. |
| **Make the hold durable, and let only a leader end it** | Chosen. It removes the timeout. |

The hold is the replica's Raft vote, cast for a name that no replica has. A silent replica never changes its term, so the vote stands until the silence ends. That needs no new field and no gate: an older release finds a vote that is spent. The replica answers the inspection only once the vote is on its disk.
Since a hold now lasts, only the groups that needed a rebuild before the fence are held.

**The price.** If the trusted node reboots between the reading and the plan, which is about half a second, the group waits for the next `trust-disk`, even if its witness returns. `--prefer-availability` gives that word by itself at each start.
`replicas_go_on_by_themselves_if_the_rebuild_never_comes` required the timeout, and so the bug. It was replaced by its opposite.
A restart of the process had that price too, until [the word was stored](word-forgotten-at-restart.md).

The tests are `replicas_that_were_read_for_a_rebuild_elect_nobody_before_it_and_follow_it_at_once`, the two after it, and `a_wait_that_was_read_for_a_rebuild_outlasts_restarts_and_ends_on_the_next_word`.
