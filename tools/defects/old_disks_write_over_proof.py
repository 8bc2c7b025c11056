"""Among six nodes, one replica of a shard is down. The other two, which vote in the shard map, have snapshots taken of their
volumes, acknowledge a write through an outsider, and reboot on the snapshots. They are refused, and `status` says KNOWN TO BE OLD.
Seconds later the power fails everywhere, and all six come back. No read may miss the keys. A refusal is right.

docs/guarantees.md: "From five nodes up, two old or cloned disks of one shard are refused too."

The two catch up in the map's group, which gives them new counts. The others keep the lost count only in memory
(`former_count` in core/model/src/sync_clock/counts.rs), and store the new one over it. So the two must store what
they were told with those writes, since no current witness of that shard is there to make them record it.
In the control the power stays on, and the third replica just returns."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, failed, judge, require

# The map's voters are all but the third.
PAIR, THIRD, OUTSIDER = (1, 5), 2, 3


def check():
    with Machines(size=6, shards=2, memory_mib=256) as cluster:
        cluster.settle()
        tag, client = cluster.tags[1], cluster.client(OUTSIDER)
        if set(cluster.locate(tag)[2]) != {*PAIR, THIRD}:
            raise SetUpFailed("the shard is on other nodes")
        cluster.stop(THIRD)
        time.sleep(2)
        client.insist("SET", tag + "earlier", 1)
        for node in PAIR:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        for node in PAIR:
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
        for node in PAIR:
            cluster.processes[node].send_signal(signal.SIGCONT)
        keys = [f"{tag}later:{n}" for n in range(200)]
        client.insist("MSET", *[word for key in keys for word in (key, 1)])
        cluster.switch_off(*PAIR)
        for node in PAIR:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(*PAIR)
        time.sleep(5)
        if "KNOWN TO BE OLD" not in cluster.status(OUTSIDER).get("verdict", ""):
            raise SetUpFailed("the snapshots were not found to be old")
        if not CONTROL:
            cluster.switch_off(*cluster.processes)
        shutil.rmtree(f"{cluster.memory}/{THIRD}")
        cluster.start(*set(range(cluster.size)) - set(cluster.processes))
        for _ in range(4):
            time.sleep(2)
            reply = cluster.client(OUTSIDER)("MGET", *keys)
            if not failed(reply) and None in reply:
                time.sleep(3)
                verdict = cluster.status(OUTSIDER).get("verdict", "")
                require(False, f"a read missed {reply.count(None)} of 200 acknowledged keys, and status says {verdict:.60}")


judge(check)
