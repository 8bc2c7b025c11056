"""The nodes advertise host names, as docs/operate/deployment.md has them do. The name service fails, and the network drops
all packets for three seconds. No address changes and no node stops, so once the network is back every shard has a
majority that can be reached, and must serve (the brief's promise 4).
In the control the name service works."""

import os
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, eventually, judge, unshare


class Named(Cluster):
    def form(self):
        source = Path(__file__).with_name("names.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.root / "names.so", source, "-ldl"], check=True)
        super().form()

    def flags(self, node):
        names = [f"db{n}:{self.peer_port(n)}" for n in range(self.size)]
        return {**super().flags(node), "--peer-advertise": names[node], "--join": ",".join(names)}

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": str(self.root / "names.so"), "NAMES": str(self.root / "names")}}


def network(state):
    subprocess.run(["ip", "link", "set", "lo", state], check=True)


def check():
    unshare("--net", "ip", "cc")
    network("up")
    with Named(memory_mib=256) as cluster:
        eventually(20, cluster.stuck_shards, "at first")
        (cluster.root / "names").write_text("0" if CONTROL else "-1")
        network("down")
        time.sleep(3)
        network("up")
        eventually(30, cluster.stuck_shards, "with every node up at its old address")


judge(check)
