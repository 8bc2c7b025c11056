"""Five nodes on five machines, with history on, have been upgraded from DEFECTS_PREVIOUS. One clock is a day fast, and is outvoted.
The other four nodes have disks whose syncs take half a second, and users are being edited, while `upgrade finalize` runs. No node stops.
No commit may be dated a day late.

N8, docs/internals/time.md: "One clock is wrong, by any amount. It is outvoted", "one fast clock can make a date up to 150 ms late".

Cause: nodes adopt the map with version 2 at different times, since each must first save the new users. One that has adopted it drops
or merges the plain `Tell`s of the others (`WallClocks::receive` and `count`), although the map puts them on different hosts. It is left
with two clocks in dispute, so the later one dates its commits. In the control the upgrade is not finalized."""

import json
import os
import subprocess
import threading
import time

import rebooted_host_outvotes as containers
from rebooted_host_outvotes import DAY, Containers
from rig import BINARY, CONTROL, SetUpFailed, Skipped, judge, require, unshare
from sick_disk import HANGING_SYNCS

MACHINES = [0, 1, 2, 3, 4]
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


def write(cluster, tag, done):
    client = cluster.client(4)
    while not done.wait(0.02):
        client("INCR", f"{tag}counter")


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    unshare("--mount", "mount", "cc")
    containers.BINARY = os.environ["DEFECTS_PREVIOUS"]
    with Uneven(size=5, shards=10, memory_mib=256) as cluster:
        containers.BINARY = BINARY
        cluster.restart()
        cluster.settle()
        cluster.command("history", "enable", "--retain", "1h")
        (cluster.root / "clock").write_text(f"+{DAY}")
        time.sleep(4)
        since, done = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), threading.Event()
        for tag in cluster.tags:
            threading.Thread(target=write, args=(cluster, tag, done), daemon=True).start()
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
        feed = ["timeout", "5", BINARY, "changes", "--since", since, "--host", cluster.address(4)]
        dates = [json.loads(line)["time"] for line in subprocess.run(feed, capture_output=True).stdout.splitlines()]
        if not dates:
            raise SetUpFailed("the feed printed nothing")
        soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 60))
        late = sum(date > soon for date in dates)
        require(not late, f"one fast clock among five has dated {late} of {len(dates)} commits a day late")


if __name__ == "__main__":
    judge(check)
