"""Among four nodes, one replica of a shard is down. The other two have snapshots taken of their volumes, and then acknowledge
writes that come through the fourth node, which writes nothing itself. The power fails everywhere, and the two are started
from the snapshots. No read may miss the keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

The fourth node must store the counts that it has heard, although it has nothing else to write
(core/node/src/replica_set/lost_writes.rs). In the control it keeps its power."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, failed, judge, require


def check():
    with Machines(size=4, shards=4, memory_mib=256) as cluster:
        cluster.settle()
        tag = cluster.tags[-1]
        _, leader, holders = cluster.locate(tag)
        third, follower = (node for node in holders if node != leader)
        (relay,) = set(range(cluster.size)) - set(holders)
        pair, client = (leader, follower), cluster.client(relay)
        cluster.stop(third)
        client.insist("SET", tag + "earlier", 1)
        time.sleep(1)
        for node in pair:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
            cluster.processes[node].send_signal(signal.SIGCONT)
        keys = [f"{tag}later:{n}" for n in range(200)]
        for key in keys:
            client.insist("SET", key, 1)
        time.sleep(2)
        lost = [*pair] if CONTROL else [relay, *pair]
        cluster.switch_off(*lost)
        shutil.rmtree(f"{cluster.memory}/{third}")
        for node in pair:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(*lost, third)
        for _ in range(5):
            time.sleep(2)
            reply = cluster.client(relay)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            require(not missing, f"a read missed {missing} of 200 acknowledged keys")


judge(check)
