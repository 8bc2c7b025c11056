"""Five nodes run as containers on four machines, and have been upgraded from DEFECTS_PREVIOUS. The machine that has two of them has a
clock that is a day fast, and the three others outvote it: nothing is deleted. Those three have disks whose syncs take half a second,
and users are being edited, while `upgrade finalize` runs. No node stops. No key with an hour to live may go.

N8, docs/internals/time.md: "One clock is wrong, by any amount. It is outvoted, and neither deletes nor hides anything."

Cause: the pair adopts the map with version 2 first, since the others must save the new users before they adopt it. They still answer
with a plain `Tell`, so `WallClocks::count` merges three right clocks into one vote. The node's companion names its kernel, which is the
only one known, so `share_clock` is false and it keeps a vote of its own. The fast machine then wins by two to one, where it had lost
by two to three. In the control the upgrade is not finalized."""

import os
import subprocess
import threading
import time

import rebooted_host_outvotes as containers
from rebooted_host_outvotes import DAY, HOUR, Containers
from rig import BINARY, CONTROL, SetUpFailed, Skipped, judge, require, unshare
from sick_disk import HANGING_SYNCS

MACHINES = [0, 0, 1, 2, 3]
SLOW_SYNCS = HANGING_SYNCS.replace("while (", "if (").replace("usleep(10000)", "usleep(500000)")


class Uneven(Containers):
    def form(self):
        build = ["cc", "-shared", "-fPIC", "-xc", "-o", self.root / "slow.so", "-"]
        subprocess.run(build, input=SLOW_SYNCS, text=True, check=True)
        super().form()

    def machine(self, node):
        return MACHINES[node]

    def container_options(self, node):
        slow = {"LD_PRELOAD": str(self.root / "slow.so"), "HANG_FLAG": str(self.root / "slow")}
        return {"env": {**os.environ, **slow}} if MACHINES[node] else super().container_options(node)


def edit_users(cluster, done):
    client, edits = cluster.client(), 0
    while not done.wait(0.01):
        edits += 1
        client("ACL", "SETUSER", f"user{edits % 3}", "reset", "on", f">password{edits}")


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    unshare("--mount", "mount", "cc")
    containers.BINARY = os.environ["DEFECTS_PREVIOUS"]
    with Uneven(size=5, shards=10, memory_mib=256) as cluster:
        containers.BINARY = BINARY
        cluster.restart()
        cluster.settle()
        (cluster.root / "clock").write_text(f"+{DAY}")
        time.sleep(4)
        right, keys = cluster.client(4), [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            right.insist("SET", key, 1, "EX", HOUR)
        time.sleep(3)
        if right.insist("EXISTS", *keys) < len(keys):
            raise SetUpFailed("the fast clock was not outvoted before the upgrade was finalized")
        done = threading.Event()
        for _ in range(3):
            threading.Thread(target=edit_users, args=(cluster, done), daemon=True).start()
            time.sleep(0.03)
        (cluster.root / "slow").touch()
        time.sleep(1)
        if CONTROL:
            time.sleep(5)
        elif (finalize := cluster.command("upgrade", "finalize", via=4)).returncode:
            raise SetUpFailed(finalize.stdout)
        time.sleep(3)
        done.set()
        (cluster.root / "slow").unlink()
        time.sleep(3)
        gone = len(keys) - right.insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
