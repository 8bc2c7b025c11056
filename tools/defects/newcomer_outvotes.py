"""Three nodes run as containers with addresses of their own, two of them on a machine whose clock is a day fast. All are up, the
two clocks are in dispute, and nothing is deleted. A fourth container is then started on the fast machine, with a disk whose
syncs take 300 ms. No key with an hour to live may go. With an ordinary disk it happens too, but only on some joins.

N8, docs/internals/time.md: "Only two machines run, and their clocks differ. Neither is believed."

Cause: a node names its kernel only once it has a view (`names_kernel` in core/node/src/wall_clocks.rs), and a newcomer is a member
before it has saved its first map. Until then it answers with a plain `Tell`, which was taken for the word of another
machine. The control starts the newcomer on the other machine."""

import subprocess
import time
from pathlib import Path

from rebooted_host_outvotes import DAY, HOUR, Containers
from rig import CONTROL, eventually, judge, require, unshare

MACHINES, NEWCOMER = [0, 0, 1, 1 if CONTROL else 0], 3


class Growing(Containers):
    def machine(self, node):
        return MACHINES[node]

    def container_options(self, node):
        options = super().container_options(node)
        if node == NEWCOMER:
            env = options.setdefault("env", {})
            env.update(LD_PRELOAD=f"{env.get('LD_PRELOAD', '')} {self.root}/slow.so", SYNC_FLAG=str(self.root))
        return options


def check():
    unshare("--mount", "mount", "cc")
    with Growing(memory_mib=256) as cluster:
        source = Path(__file__).with_name("slow_sync.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", cluster.root / "slow.so", source], check=True)
        right, keys = cluster.client(2), [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            right.insist("SET", key, 1, "EX", HOUR)
        cluster.set_clock(DAY)
        time.sleep(3)
        cluster.start(NEWCOMER)
        eventually(60, lambda: len(cluster.status(2)["nodes"]) <= NEWCOMER and "it is no member", "adding a node")
        time.sleep(5)
        cluster.set_clock(0)
        time.sleep(2)
        gone = len(keys) - right.insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
