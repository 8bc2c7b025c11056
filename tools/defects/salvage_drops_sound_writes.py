"""A cluster's only node acknowledges 1,000 writes of different keys, one at a time, and is killed. One bit flips in
the value of the tenth. After `salvage` and `recover`, the nine before it must be served. Those after it may build on it, so
none may be served, and each must be in the listing that `salvage` names, with its whole value.

`Replica::from_log` (shell/storage/src/salvage.rs) ended a shard's log before its first missing entry, and no command
read the 990 later writes from the old files.
The control flips no bit, and all of its writes must be served."""

import os
import time

from rig import CONTROL, Cluster, judge, require
from salvaging import listed_values, salvage
from standbys import set_up


def check():
    with Cluster(size=1, shards=1) as cluster:
        client, written = cluster.client(), {f"key:{number}": os.urandom(100) for number in range(1, 1001)}
        for key, value in written.items():
            client.insist("SET", key, value)
        cluster.stop(0)
        if not CONTROL:
            newest = max(cluster.dir(0).glob("log/*.raftlog"))
            contents = bytearray(newest.read_bytes())
            contents[contents.index(written["key:10"])] ^= 1
            newest.write_bytes(contents)

        said = salvage(cluster.dir(0))
        cluster.start(0)
        time.sleep(2)
        cluster.command("recover", "--accept-data-loss")
        set_up(20, cluster.stuck_shards, "after the salvage")
        values = cluster.client().insist("MGET", *written)
        kept = len(written) if CONTROL else 9
        require(values[:kept] == list(written.values())[:kept], "a write that follows no damage is not served")
        require(not any(values[kept:]), "a write is served without an earlier one")
        listed = listed_values(said)
        missing = sum(listed.get(key) != value for key, value in list(written.items())[kept + 1 :])
        require(not missing, f"{missing} sound writes are neither served nor listed; salvage said {said[:45]!r}")


judge(check)
