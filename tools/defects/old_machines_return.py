"""Nodes B and C are moved together to other machines, at new addresses. If they serve, the cluster acknowledges
200 keys, all three nodes stop, and B and C are started on their old machines, which have not rebooted, from the files
that were left there. Reads may be refused, but none may miss those keys. The old machines have seen nothing of the
move, so this passes for a plain restart with A dead. So the moved nodes may wait instead, if `status` says to erase
the leftovers first, and must serve once that advice is followed. The control starts the new directories."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, at_once, eventually, failed, judge, require

A, B, C = 0, 1, 2


class Moving(Machines):
    moved = set()
    port_shift = 5

    def peer_port(self, node):
        return super().peer_port(node) + self.port_shift * (node in self.moved)

    def flags(self, node):
        flags = super().flags(node)
        flags["--run-dir"] += ".new" * (node in self.moved)
        return flags

    def dir(self, node):
        return self.root / f"node{node}{'.new' * (node in self.moved)}"

    def copy_to_new_machine(self, node):
        shutil.copytree(self.dir(node), f"{self.dir(node)}.new")


def check(machines=Moving):
    with machines() as cluster:
        cluster.settle()
        cluster.stop(B, C, how=signal.SIGTERM)
        for node in (B, C):
            cluster.copy_to_new_machine(node)
            cluster.moved.add(node)
        cluster.start(B, C)
        time.sleep(6)
        is_told_to_erase = False

        def complaint():
            nonlocal is_told_to_erase
            is_told_to_erase = "erase the files that the move left" in cluster.status(B).get("verdict", "")
            return not is_told_to_erase and cluster.unhealthy()

        eventually(30, complaint, "after the move")
        if is_told_to_erase:
            # The leftovers are still there, so whatever was acknowledged now could be missed.
            for node in (A, B, C):
                replies = at_once(lambda tag: cluster.client(node)("SET", tag + "early", 1), cluster.tags)
                require(all(map(failed, replies)), "a shard serves before the leftovers have been erased")
            shutil.rmtree(cluster.root / f"node{B}")  # C's is forgotten, and must do no harm alone.
            verdict = cluster.status(B)["verdict"]
            cluster.command("trust-disk", via=B if f"--host {cluster.address(B)}" in verdict else C)
            eventually(30, cluster.unhealthy, "after the trust")
        keys = [f"later:{n}" for n in range(200)]
        cluster.client(B).insist("MSET", *[word for key in keys for word in (key, 1)])

        cluster.stop(A, B, C)
        if not CONTROL:
            cluster.moved.clear()

        def watch(*nodes):
            for _ in range(5):
                time.sleep(2)
                replies = at_once(lambda node: cluster.client(node)("MGET", *keys), nodes)
                missing = max(0 if failed(reply) else reply.count(None) for reply in replies)
                require(not missing, f"a read missed {missing} of 200 acknowledged keys")
            require(not (CONTROL and any(map(failed, replies))), "the current directories do not serve")

        cluster.start(B, C)
        watch(B, C)
        # If B's leftover was erased, C's can make a majority only with A.
        cluster.stop(B)
        cluster.start(A)
        watch(A, C)


if __name__ == "__main__":
    judge(check)
