"""The disk of a node that holds no replica is replaced, and `status` says HEALTHY and no longer shows the former disk. Three seconds
later every process is killed, and three voters of the shard map are lost. `recover` is given those three, and must not say
"no answer from" the very node on which it runs.

docs/runbook/lost-nodes.md: it asks for a survivor's address only until the former disk's replicas have been replaced.

The planner marks such a member as replaced and forgets it in one round, so no map lists it as replaced, and `changed`
(core/placement/src/local_map_store.rs) let the save wait ten seconds. The control waits for that save."""

import shutil
import time

from rig import CONTROL, Cluster, eventually, judge, require

NODES = range(9)


def check():
    with Cluster(size=len(NODES), shards=1, memory_mib=256) as cluster:
        cluster.command("maintenance", "on")  # Nothing moves to the idle node.
        cluster.settle()
        status = cluster.status()
        voters = [node for node in NODES if cluster.address(node) in status["map"]["replicas"]]
        idle = min(set(NODES) - {*voters, *cluster.locate("any")[2]})
        former = next(it["id"] for it in status["nodes"] if it["addr"] == cluster.address(idle))
        time.sleep(11)
        cluster.stop(idle)
        shutil.rmtree(cluster.dir(idle))
        cluster.start(idle)
        time.sleep(3)
        eventually(40, lambda: cluster.unhealthy() or former in str(cluster.status()), "after the replacement")
        time.sleep(13 if CONTROL else 3)
        lost = voters[:3]
        cluster.stop(*NODES)
        cluster.start(*(node for node in NODES if node not in lost))
        time.sleep(4)
        done = cluster.command("recover", "--lost", ",".join(map(cluster.address, lost)), "--accept-data-loss", via=idle)
        require(done.returncode == 0, f"on {cluster.address(idle)}, recover said {done.stdout.strip().splitlines()[-1]!r}")


judge(check)
