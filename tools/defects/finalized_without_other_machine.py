"""Six nodes run as containers, five on one machine, and are upgraded from DEFECTS_PREVIOUS. `upgrade finalize` waits for a node whose
disk hangs for a while. Meanwhile the other machine dies. The disk recovers, and the command exits with 0. Ten seconds later, with no
restart, the first machine's clock is a day fast. No key with an hour to live may go.

N8, docs/internals/time.md: "One clock is wrong, by any amount. It is outvoted, and neither deletes nor hides anything."

Cause: as in finalized_forgets_machines.py, but the window lasts until the other machine names its kernel, however long that takes.
Its node had saved version 2, so nothing waits for it. In the control that machine dies three seconds after the command has ended."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import rebooted_host_outvotes as containers
from rebooted_host_outvotes import DAY, HOUR, Containers
from rig import BINARY, CONTROL, SetUpFailed, Skipped, judge, require, unshare
from sick_disk import HANGING_SYNCS

SICK, OTHER = 1, 5


class Lopsided(Containers):
    each = 5

    def form(self):
        build = ["cc", "-shared", "-fPIC", "-xc", "-o", self.root / "hang.so", "-"]
        subprocess.run(build, input=HANGING_SYNCS, text=True, check=True)
        super().form()

    def container_options(self, node):
        options = super().container_options(node)
        if node == SICK:
            env = options["env"]
            env.update(LD_PRELOAD=f"{env['LD_PRELOAD']} {self.root}/hang.so", HANG_FLAG=str(self.root / "hang"))
        return options


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    unshare("--mount", "mount", "cc")
    containers.BINARY = os.environ["DEFECTS_PREVIOUS"]
    with Lopsided(size=6, memory_mib=256) as cluster, ThreadPoolExecutor() as pool:
        containers.BINARY, keys = BINARY, [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            cluster.client().insist("SET", key, 1, "EX", HOUR)
        for node in range(6):
            cluster.stop(node, how=signal.SIGTERM)
            cluster.start(node)
            time.sleep(1)
            cluster.settle()
        (cluster.root / "hang").touch()
        finalize = pool.submit(cluster.command, "upgrade", "finalize")
        time.sleep(8)
        if not CONTROL:
            cluster.stop(OTHER)
        (cluster.root / "hang").unlink()
        if finalize.result().returncode:
            raise SetUpFailed(finalize.result().stdout)
        time.sleep(3)
        if CONTROL:
            cluster.stop(OTHER)
        time.sleep(7)
        cluster.set_clock(DAY)
        time.sleep(4)
        cluster.set_clock(0)
        cluster.start(OTHER)
        time.sleep(3)
        gone = len(keys) - cluster.client(OTHER).insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
