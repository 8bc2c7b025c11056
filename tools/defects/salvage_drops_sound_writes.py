"""A cluster's only node acknowledges 1,000 writes of different keys, one at a time, and is killed. One bit flips in
the value of the tenth. After `salvage` and `recover`, the nine before it must be served. Those after it may build on it, so
none may be served, and each must be in the listing that `salvage` names, with its whole value.

`Replica::from_log` (shell/storage/src/salvage.rs) ended a shard's log before its first missing entry, and no command
read the 990 later writes from the old files.
The control flips no bit, and all of its writes must be served."""

from rig import CONTROL, Cluster, judge, require
from salvaging import listed_values, salvage_after_tenth_write


def check():
    with Cluster(size=1, shards=1) as cluster:
        written, said = salvage_after_tenth_write(cluster)
        values = cluster.client().insist("MGET", *written)
        kept = len(written) if CONTROL else 9
        require(values[:kept] == list(written.values())[:kept], "a write that follows no damage is not served")
        require(not any(values[kept:]), "a write is served without an earlier one")
        listed = listed_values(said)
        missing = sum(listed.get(key) != value for key, value in list(written.items())[kept + 1 :])
        require(not missing, f"{missing} sound writes are neither served nor listed; salvage said {said[:45]!r}")


judge(check)
