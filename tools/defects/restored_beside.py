"""As in known_rollbacks.py, A is down while B and C acknowledge 200 keys, and B and C then go back to
copies from before that, with no reboot. But each copy is started where it lies, with another --dir,
as a snapshot that is mounted beside its volume would be. Reads may be refused, but none may miss those
keys: docs/guarantees.md excuses two old disks only "if both machines have also rebooted".
The machine's mark for the node was still in --run-dir, but it was looked for only under the new
directory's name (shell/storage/src/evidence.rs), so neither node knew that it had gone back."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, failed, judge, require

A, B, C = 0, 1, 2


class Remounted(Machines):
    suffixes = {}

    def dir(self, node):
        return self.root / f"node{node}{self.suffixes.get(node, '')}"


def check():
    with Remounted() as cluster:
        cluster.write_sample()
        cluster.stop(A, B, C, how=signal.SIGTERM)
        for node in (B, C):
            shutil.copytree(cluster.dir(node), f"{cluster.dir(node)}.old")
        cluster.start(B, C)
        eventually(20, lambda: cluster.stuck_shards(B), "with one node down")
        keys = [f"later:{n}" for n in range(200)]
        cluster.client(B).insist("MSET", *[word for key in keys for word in (key, 1)])

        cluster.stop(B, C)
        for node in (B, C):
            shutil.copytree(cluster.dir(node), f"{cluster.dir(node)}.new")
            cluster.suffixes[node] = ".new" if CONTROL else ".old"
        cluster.start(A, B, C)
        for _ in range(5):
            time.sleep(2)
            reply = cluster.client(A)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            require(not missing, f"a read missed {missing} of 200 acknowledged keys")
        require(not (CONTROL and failed(reply)), "current disks that have moved do not serve")


judge(check)
