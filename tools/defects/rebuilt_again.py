"""Two of three machines are lost. The third, S, is copied and then recovered, two new nodes join, and
all three acknowledge some keys. One new node is then killed, and S is put back to its copy. That is one
old disk of three, so reads may be refused, but none may miss those keys: after a recovery "all five
hold again", and a restored disk "neither votes nor answers until it is known to be current"
(docs/guarantees.md).
The recovery's instruction stays in the shard map until its group has grown back and been quiet for a
while. The old disk fetched that map from the new node and obeyed it a second time
(core/node/src/replica/quorum_recovery.rs), so it became the only voter of every shard once more."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, at_once, eventually, judge, require

S, LOST = 0, (1, 2)


def check():
    with Machines() as cluster:
        cluster.write_sample()
        cluster.stop(S, *LOST, how=signal.SIGTERM)
        shutil.copytree(cluster.dir(S), cluster.root / "copy")
        for node in LOST:
            shutil.rmtree(cluster.dir(node))
        cluster.start(S)
        time.sleep(2)
        lost = ",".join(map(cluster.address, LOST))
        done = cluster.command("recover", "--lost", lost, "--accept-data-loss")
        require(done.returncode == 0, f"recover: {done.stdout.strip()[-100:]!r}")
        cluster.start(*LOST)
        eventually(40, cluster.unhealthy, "with two new nodes")
        keys = [tag + "later" for tag in cluster.tags]
        cluster.client(S).insist("MSET", *[word for key in keys for word in (key, 1)])

        cluster.stop(S, LOST[1])
        time.sleep(2)  # The last node stops leading.
        if not CONTROL:
            shutil.rmtree(cluster.dir(S))
            shutil.copytree(cluster.root / "copy", cluster.dir(S))
        cluster.start(S)
        deadline = time.monotonic() + 7

        def misses(key):
            client = cluster.client(S)
            while time.monotonic() < deadline:
                if client("GET", key) is None:
                    return True
                time.sleep(0.01)

        missing = sum(map(bool, at_once(misses, keys)))
        require(not missing, f"reads missed an acknowledged key on {missing} of {len(keys)} shards")
        rebuilds = cluster.log(S).count("a recovery rebuilds shard")
        require(rebuilds <= len(keys), "the old disk made itself the only voter a second time")

        cluster.start(LOST[1])
        cluster.sample |= {key: b"1" for key in keys}
        eventually(40, lambda: cluster.unserved(LOST[0]), "with every node back")
        eventually(60, lambda: cluster.unhealthy(LOST[0]), "with every node back")


judge(check)
