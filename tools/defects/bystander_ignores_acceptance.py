"""Among four nodes, one replica of a shard is down, and the other two are later restored from snapshots after a power cut. The
cluster refuses them, as it should. The operator stops every node, and gives each `--accept-partial-transactions` for one start, as
docs/runbook/moves-and-copies.md says. Every node must then take its files as they are.

The third had heard of no lost write, so the first start does not refuse it, and its flag counts for nothing. But it has heard
the lost counts from the fourth node meanwhile, and stored them with a record. So it refuses at the second start, and since the
others need its answer, most shards wait. In the control the third replica stays up until the power cut."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, judge, require


def restore(third):
    with Machines(size=4, shards=4, memory_mib=256) as cluster:
        cluster.settle()
        key, everyone, client = cluster.tags[0] + "key", range(4), cluster.client(3)
        pair = set(cluster.locate(key)[2]) - {third}
        if not CONTROL:
            cluster.switch_off(third)
        time.sleep(1)
        for node in pair:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
            cluster.processes[node].send_signal(signal.SIGCONT)
        client.insist("SET", key, 2)
        time.sleep(2)
        cluster.switch_off(*cluster.processes)
        for node in pair:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(*everyone)
        time.sleep(3)
        if "DIFFERENT MOMENTS" not in cluster.status(3).get("verdict", ""):
            raise SetUpFailed("the snapshots were not refused")
        cluster.shut_down()
        cluster.start(*everyone, extra=["--accept-partial-transactions"])
        time.sleep(6)
        verdict = cluster.status(third).get("verdict", "")
        require("DIFFERENT MOMENTS" not in verdict, f"with the flag on every node, {cluster.stuck_shards(3)}; status says {verdict:.70}")


judge(lambda: [restore(third) for third in (0, 2, 1)])
