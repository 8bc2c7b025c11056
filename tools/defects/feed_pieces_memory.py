"""Two of five nodes of 256 MiB stop, which loses some shards and makes one page of history miss its deadline. A
client then keeps writing a key on a healthy shard, and reading a large page of its history. The node must
stay within `--memory`, and the history of another large key must be served between those reads.

A page that was answered without the lost shards never left its room, and every version of it was kept for ten
seconds (core/coordinator/src/tasks/download.rs). The control loses no node."""

import os
import signal
import time
from pathlib import Path

from rig import CONTROL, Cluster, Skipped, brief, failed, judge, require

MIB = 1 << 20


def peak_mib(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def check():
    with Cluster(size=5, shards=10, memory_mib=256) as cluster:
        client = cluster.client(timeout=20)
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        homes = {tag: cluster.locate(tag) for tag in cluster.tags}
        lost = next(tag for tag, (_, leader, _) in homes.items() if leader != 0)
        down = [homes[lost][1], next(node for node in homes[lost][2] if node not in (0, homes[lost][1]))]
        well = [tag for tag, (_, leader, nodes) in homes.items() if leader not in down and {*down} - {*nodes}]
        if not well:
            raise Skipped("every shard would be hit")
        hot, other, joint = (well[0] + name for name in ("hot", "other", "joint"))
        client.insist("MSET", joint, 1, lost, 1)
        client.insist("SET", other, os.urandom(900_000))
        client.insist("HISTORY", "KEY", joint)
        if not CONTROL:
            for node in down:
                cluster.processes[node].send_signal(signal.SIGSTOP)
        client("HISTORY", "KEY", joint)
        time.sleep(3)
        end = time.monotonic() + 12
        while time.monotonic() < end:
            client("MSET", hot, 0, well[0] + "ballast", os.urandom(900_000))
            for _ in range(50):
                client("INCR", hot)
                client("HISTORY", "KEY", hot, "COUNT", 51)
            client("DEL", well[0] + "ballast")
        peak = peak_mib(cluster.processes[0])
        require(peak <= 256, f"a node of 256 MiB reached {peak}")
        for key in (other, hot, other):
            reply = client("HISTORY", "KEY", key, "COUNT", 51)
            require(not failed(reply), f"a key on a healthy shard got {brief(reply)}")


judge(check)
