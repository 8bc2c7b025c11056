"""Nine nodes run as containers with addresses of their own, three on each of three machines, and each machine is a --zone. The
cluster is stopped and started, and the first machine is up a few seconds before the others, with a wall clock that is
a day fast. Keys have an hour to live, and none may go.
A machine's kernel is played by a boot ID that its nodes see in a private mount namespace.

N8, docs/internals/time.md: "One clock is wrong, by any amount. It is outvoted, and neither deletes nor hides anything."

Cause: a shared kernel counts only if the node has heard of a different one since it started (`is_not_everybodys` in
core/node/src/wall_clocks/machines.rs), and zones are not looked at once hosts differ. So the first machine's nodes take each other
for witnesses. With two of those a node asks nobody else (`tick` in wall_clocks.rs), so it never learns of another kernel.
In the control that machine is up last."""

import subprocess
import time
import uuid

from rig import BINARY, CONTROL, judge, require, unshare
from wrong_clock import ClockCluster

HOUR, DAY = 3600, 86400


class Containers(ClockCluster):
    each = 3

    def peer(self, node):
        return f"127.0.0.{1 + node}:{self.peer_port(node)}"

    def machine(self, node):
        return node // self.each

    def container_options(self, node):
        return self.options(self.machine(node))

    def flags(self, node):
        seeds, zone = ",".join(map(self.peer, range(self.size))), f"machine{self.machine(node)}"
        return {**super().flags(node), "--peer-listen": self.peer(node), "--join": seeds, "--zone": zone}

    def start(self, *nodes):
        for node in nodes:
            boot = self.root / f"boot{self.machine(node)}"
            if not boot.exists():
                boot.write_text(f"{uuid.uuid4()}\n")
            contained = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot]
            flags = [str(word) for pair in self.flags(node).items() for word in pair]
            with open(self.root / f"node{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(
                    [*contained, BINARY, "node", *flags], stdout=log, stderr=log, **self.container_options(node)
                )


def check():
    unshare("--mount", "mount")
    with Containers(size=9, shards=9, memory_mib=256) as cluster:
        right, keys = cluster.client(4), [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            right.insist("SET", key, 1, "EX", HOUR)
        cluster.shut_down()
        (cluster.root / "clock").write_text(f"+{DAY}")
        for nodes in [range(3), range(3, 9)][:: -1 if CONTROL else 1]:
            cluster.start(*nodes)
            time.sleep(5)
        cluster.settle()
        time.sleep(10)
        cluster.set_clock(0)
        gone = len(keys) - right.insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
