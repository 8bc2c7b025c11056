"""A cluster of one node, with history on, takes writes while a second node joins from another machine. The newcomer's syncs take a
second. It answers for the time throughout. Afterwards `changes --since`, with a time from before the join, must print the writes.

docs/learn/history.md gives `TOOOLD` only for "a time before a shard's only voter committed with no other clock to read". There
is one to read.

Cause: the newcomer is a member before it has saved its first map, and until then answers with a plain `Tell`, which
`WallClocks::receive` dropped. The first node was no longer alone and had no witness, so its commits had no date.
In the control the newcomer's disk is ordinary."""

import os
import subprocess
import time

from rebooted_host_outvotes import Containers
from rig import CONTROL, Skipped, judge, require, unshare
from sick_disk import HANGING_SYNCS

SLOW_SYNCS = HANGING_SYNCS.replace('while (!access(getenv("HANG_FLAG"), F_OK)) usleep(10000);', "sleep(1);")


class Growing(Containers):
    each = 1

    def container_options(self, node):
        is_slow = node == 1 and not CONTROL
        return {"env": {**os.environ, "LD_PRELOAD": str(self.root / "slow.so")}} if is_slow else {}


def check():
    unshare("--mount", "mount", "cc")
    with Growing(size=1, memory_mib=256) as cluster:
        build = ["cc", "-shared", "-fPIC", "-xc", "-o", cluster.root / "slow.so", "-"]
        subprocess.run(build, input=SLOW_SYNCS, text=True, check=True)
        cluster.command("history", "enable", "--retain", "1h")
        time.sleep(2)
        since, client = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), cluster.client()
        cluster.start(1)
        end, has_joined = time.monotonic() + 90, False
        while time.monotonic() < end:
            client("SET", "key", 1)
            if not has_joined and len(cluster.status()["nodes"]) == 2:
                end, has_joined = time.monotonic() + 8, True
            time.sleep(0.05)
        if not has_joined:
            raise Skipped("the newcomer did not join")
        done = cluster.command("changes", "--since", since, timeout=15)
        require("TOOOLD" not in done.stdout, f"--since a time before the join got: {done.stdout.strip():.70}")


if __name__ == "__main__":
    judge(check)
