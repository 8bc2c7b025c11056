"""One node's log is cut short, so it says WAITING, and another has bad blocks in a table, so it says
DAMAGED. Every shard still serves. The operator adds two nodes and decommissions the bad ones, as
docs/runbook/ says. Every shard must go on serving, and both commands must end.
A damaged node went on leading shards, and a leader reads all of a shard's rows to copy them. That
met the bad blocks, and stopped replicas whose votes their shards needed."""

import os
import signal
import time

from rig import CONTROL, Cluster, Skipped, eventually, judge, require

DAMAGED, WAITING, NEW = 1, 2, (3, 4)


def fill(client, stem):
    return client("MSET", *[word for n in range(2000) for word in (f"{stem}:{n}", os.urandom(150))])


def spoil(cluster):
    cluster.stop(DAMAGED, how=signal.SIGTERM)
    table = max(cluster.dir(DAMAGED).glob("engine/*.sst"), key=lambda path: path.stat().st_size)
    contents = bytearray(table.read_bytes())
    for n in range(1, 12):
        contents[len(contents) * n // 13] ^= 1
    table.write_bytes(contents)
    cluster.stop(WAITING)
    os.truncate(max(cluster.dir(WAITING).glob("log/*.raftlog")), 100)
    cluster.start(DAMAGED)

    # New keys read no old block, so it is a compaction that finds the damage.
    client = cluster.client()
    for n in range(400):
        fill(client, f"new{n}")
        if "goes on with whatever is still sound" in cluster.log(DAMAGED):
            return cluster.start(WAITING)
    raise Skipped("no compaction found the damage")


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.write_sample()
        for n in range(60):
            fill(cluster.client(), f"old{n}")
        if not CONTROL:
            spoil(cluster)
        time.sleep(14)  # The planner shares out the leaders again.
        if cluster.stuck_shards():
            raise Skipped("the damage stopped a shard before any node was added")

        cluster.start(*NEW)
        time.sleep(3)
        for node in (WAITING, DAMAGED):
            done = cluster.command("decommission", cluster.address(node), timeout=45)
            require(done.returncode == 0, f"decommission: {cluster.status().get('verdict')}")
        eventually(30, cluster.unhealthy, "with both nodes replaced")
        eventually(10, cluster.unserved, "with both nodes replaced")


judge(check)
