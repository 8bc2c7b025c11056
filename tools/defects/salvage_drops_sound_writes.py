"""A cluster's only node acknowledges 1,000 writes of different keys, one at a time, and is killed. One bit flips in
the value of the tenth. After `salvage` and `recover`, the 990 later writes are gone too, though their checksums pass.
`salvage` does count them as lost, and keeps the old files, but no command reads them from there.

Promise (P206; docs/runbook/damaged-disk.md): `salvage` "keeps every write whose checksum passes".

Cause: `Replica::from_log` (shell/storage/src/salvage.rs) ends a shard's log before its first missing entry. Later
entries may build on that one, so they cannot simply be applied, but they could be set aside and listed.
The control flips no bit."""

import os
import subprocess
import time

from rig import BINARY, CONTROL, Cluster, judge, require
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

        said = subprocess.run([BINARY, "salvage", "--dir", cluster.dir(0)], capture_output=True, text=True).stdout
        cluster.start(0)
        time.sleep(2)
        cluster.command("recover", "--accept-data-loss")
        set_up(20, cluster.stuck_shards, "after the salvage")
        missing = cluster.client().insist("MGET", *written).count(None)
        require(missing <= 1, f"one flipped bit has cost {missing} of 1000 writes; salvage said {said[:45]!r}")


judge(check)
