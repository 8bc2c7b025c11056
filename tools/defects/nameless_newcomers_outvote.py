"""A cluster of one node, whose clock is right, has keys with an hour to live. Two containers with addresses of their own join it
from a second machine, whose clock is a day fast and whose syncs take a second. No key may go.

N8, docs/internals/time.md: "Nothing is deleted ... on the word of one wall clock", and "Only two machines run, and their clocks
differ. Neither is believed. The earlier time decides what is deleted".

Cause: a newcomer is a member before it has saved its first map, and until then answers with a plain `Tell`. `WallClocks::receive`
drops those only once several kernels are known, and the first node knows only its own. So each newcomer had a vote, and the two
outvoted it. Had they named their kernel, they would have shared one. In the control the second joins when the first has its map."""

import subprocess
import time

from rebooted_host_outvotes import DAY, HOUR, Containers
from rig import CONTROL, eventually, judge, require, unshare
from slow_newcomer_ends_since import SLOW_SYNCS


class Growing(Containers):
    def machine(self, node):
        return 1 if node == 0 else 0  # Machine 0 is the one whose clock can be set.

    def container_options(self, node):
        options = super().container_options(node)
        if node:
            options["env"]["LD_PRELOAD"] += f" {self.root}/slow.so"
        return options


def check():
    unshare("--mount", "mount", "cc")
    with Growing(size=1, memory_mib=256) as cluster:
        build = ["cc", "-shared", "-fPIC", "-xc", "-o", cluster.root / "slow.so", "-"]
        subprocess.run(build, input=SLOW_SYNCS, text=True, check=True)
        keys = [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            cluster.client().insist("SET", key, 1, "EX", HOUR)
        (cluster.root / "clock").write_text(f"+{DAY}")
        for nodes in [[1], [2]] if CONTROL else [[1, 2]]:
            cluster.start(*nodes)
            eventually(45, lambda last=nodes[-1]: len(cluster.status()["nodes"]) <= last and "no newcomer", "joining")
            time.sleep(6)
        (cluster.root / "clock").write_text("+0")
        time.sleep(4)
        gone = len(keys) - cluster.client().insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
