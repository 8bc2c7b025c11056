"""A cluster's only node acknowledges 1,000 writes, splits its shard, and is killed. One bit flips in the new shard's log, in the
last value that the split copied. After `salvage` and `recover`, every key must be served, or be in the listing that `salvage`
names, unless it was in the damaged entry. That is judged by place: a value more than 1.2 MB before the flipped bit was not.

Promise (P206): `salvage` "keeps or lists every write whose checksum passes". docs/runbook/damaged-disk.md: it "keeps each
shard's writes up to the first that is lost".

`salvage` keeps the copy's earlier entries. The new shard is then an unfinished copy, whose parent has deleted its rows, and
`Child::finish_alone` (core/shard/src/split/child.rs) deletes such a copy. None of its keys was listed. The control flips no bit."""

import os
import time

from rig import CONTROL, SHOW_LOGS, Cluster, SetUpFailed, judge, require
from salvaging import listed_values, salvage
from standbys import set_up


def check():
    with Cluster(size=1, shards=1) as cluster:
        client, written = cluster.client(), {f"key:{number}": os.urandom(10_000) for number in range(1000)}
        for key, value in written.items():
            client.insist("SET", key, value)
        if cluster.command("split", "--key", "any").returncode:
            raise SetUpFailed("the shard did not split")
        moved = [key for key in written if client.insist("LOCATE", key)[0] == 1]
        time.sleep(1)
        cluster.stop(0)

        newest = max(cluster.dir(0).glob("log/*.raftlog"))
        contents = bytearray(newest.read_bytes())
        places = {key: contents.rfind(written[key][:64]) for key in moved}
        flipped = max(places.values())
        if flipped < 0:
            raise SetUpFailed("the copy is not in the newest log file")
        if not CONTROL:
            contents[flipped] ^= 1
            newest.write_bytes(contents)
        sound = [key for key in moved if places[key] < flipped - 1_200_000]

        said = salvage(cluster.dir(0))
        cluster.start(0)
        time.sleep(2)
        recovered = cluster.command("recover", "--accept-data-loss").stdout
        set_up(20, cluster.stuck_shards, "after the salvage")
        if SHOW_LOGS:
            print(said, recovered, cluster.status()["verdict"])
        listed = listed_values(said)
        values = cluster.client().insist("MGET", *sound)
        gone = [key for key, value in zip(sound, values, strict=True) if written[key] not in (value, listed.get(key))]
        require(not gone, f"{len(gone)} of the {len(sound)} keys in sound entries before the damaged one are neither served nor listed")


judge(check)
