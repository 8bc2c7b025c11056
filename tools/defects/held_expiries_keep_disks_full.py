"""History is on. Two of three disks fill, a third of each with large values that have a time to live, and the roomy node leads.
That time passes. Within 40 seconds the space must be back and writes be taken, as in the previous release.
Instead the disks stay full, with most of their reserve unused, until somebody names the expired keys.

docs/runbook/full-disk.md: "Any one of the following cures a full disk": "Delete keys ... or give them a time to live with
`EXPIRE`. The node compacts them away by itself".

Cause: the sweep starts no expiry unless the reserve is `Spare` (core/shard/src/leader/control.rs:228), even of a key that frees
far more than its record takes. A full node hands over what it leads, so with one roomy replica the reserve is always `Unknown`.
The control leaves history off."""

import os
import subprocess
import time

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, Cluster, SetUpFailed, eventually, judge, unshare

SESSIONS = [f"session:{n}" for n in range(500)]


class FullFollowers(SmallDisks):
    def form(self):
        for node, size in enumerate((400, 150, 150)):
            self.dir(node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "none", self.dir(node)], check=True)
        Cluster.form(self)

    def fill_until_sessions_end(self):
        client, end = self.client(), int(time.time()) + 30
        for key in SESSIONS:
            client.insist("SET", key, os.urandom(100_000), "EXAT", end)
            time.sleep(0.004)
        if not CONTROL:
            client.insist("HISTORY", "ENABLE", 86400)
        self.fill()
        if time.time() > end:
            raise SetUpFailed("the disks filled too late")
        while time.time() < end:
            client("SET", os.urandom(8).hex(), os.urandom(100_000))
            time.sleep(0.05)


def check():
    unshare("--mount", "mount")
    with FullFollowers(shards=2, memory_mib=256) as cluster:
        cluster.fill_until_sessions_end()
        eventually(40, cluster.stuck_shards, "50 MB of keys have expired")


if __name__ == "__main__":
    judge(check)
