"""A cluster's only node acknowledges 1,000 writes of different keys, one at a time, and is killed. One bit flips in
the value of the tenth. After `salvage` and `recover`, every other write must be served, or else be in the listing that
`salvage` names, with its whole value. None that follows the lost one may be served, since it may build on that one.

`Replica::from_log` (shell/storage/src/salvage.rs) ended a shard's log before its first missing entry, and no command
read the 990 later writes from the old files.
The control flips no bit."""

import ast
import os
import re
import subprocess
import time
from pathlib import Path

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
        values = cluster.client().insist("MGET", *written)
        require(not any(values[9:]) or all(values), "a write is served without an earlier one")
        found = {key: values[number] for number, key in enumerate(written)}
        for listing in re.findall(r"listed in (\S+)\.$", said, re.MULTILINE):
            for key, value in re.findall(r'^SET "([^"]+)" (".*")$', Path(listing).read_text(), re.MULTILINE):
                found[key] = ast.literal_eval("b" + value)
        missing = sum(found[key] != value for key, value in written.items())
        require(missing <= 1, f"one flipped bit has cost {missing} of 1000 writes; salvage said {said[:45]!r}")


judge(check)
