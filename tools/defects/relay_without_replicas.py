"""As relay_forgets_in_power_cut, but the fourth node has joined a cluster of three with one shard, and so holds no replica.
The power fails everywhere two seconds after the last write. No read may miss the keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

Counts were stored only with a write of a replica, so this node never stored any. In the control it keeps its power."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, eventually, failed, judge, require

RELAY = 3


def check():
    with Machines(size=3, shards=1, memory_mib=256) as cluster:
        cluster.start(RELAY)
        eventually(20, lambda: len(cluster.status()["nodes"]) < 4 and "three nodes", "joining")
        cluster.settle()
        # The snapshots must list the fourth node, and a map that gives a node no work is saved within ten seconds.
        time.sleep(11)
        _, leader, holders = cluster.locate("key")
        if RELAY in holders:
            raise SetUpFailed("the fourth node was given a replica")
        follower, third = sorted(node for node in holders if node != leader)
        pair, client = (leader, follower), cluster.client(RELAY)
        cluster.stop(third)
        client.insist("SET", "earlier", 1)
        time.sleep(1)
        for node in pair:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.03)
        for node in pair:
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
        for node in pair:
            cluster.processes[node].send_signal(signal.SIGCONT)
        keys = [f"later:{n}" for n in range(200)]
        client.insist("MSET", *[word for key in keys for word in (key, 1)])
        time.sleep(2)
        lost = [*pair] if CONTROL else [RELAY, *pair]
        cluster.switch_off(*lost)
        shutil.rmtree(f"{cluster.memory}/{third}")
        for node in pair:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        # A node that is not yet up cannot be reached.
        cluster.start(*set(lost) - set(pair))
        cluster.client(RELAY).insist("PING")
        cluster.start(*pair, third)
        for _ in range(4):
            time.sleep(2)
            reply = cluster.client(RELAY)("MGET", *keys)
            require(failed(reply) or None not in reply, "a read missed acknowledged keys")


judge(check)
