# Two restarted processes wait while the shard map is down

This bug is open: from five nodes up, two replicas that restart together cannot use their evidence until the map has a majority.

**Who found it.** An independent model's test of disks and restarts.

**How it showed.** In `tools/defects/restart_without_map.py`, a shard with all three replicas running refused work for over 30 seconds.

**The cause.** Evidence counts only once the map has recorded the run. Without that a replica claims only from voters that are known to be current, and the two are each other's witnesses.

| option | verdict |
|---|---|
| Let evidence count once every voter answers. | Argued, and unsafe. Two clones can have served on their seals while the third voter was cut off. They claimed nothing from it, so it would accept their originals. |
| The same, if the third voter is current and no sealed copy of the disk can exist. | Argued. It needs a durable note that the disk has not been sealed since its last claim or recorded run, and helps only after a kill. It is the one to try. |

**The test** is the script, which is expected to fail.
