"""Three nodes run as containers, two of them on one machine. They are upgraded from DEFECTS_PREVIOUS, and all are killed as soon as
`upgrade finalize` has exited with 0. The pair starts again with a clock that is a day fast. No key with an hour to live may go.

N8, docs/internals/time.md: "One clock is wrong, by any amount. It is outvoted, and neither deletes nor hides anything."

Cause: `finalize` succeeds once version 2 is active, before the planner has heard two kernels and set `Property::SpansMachines`, and a
map without that means one machine. The control waits three seconds before the kill."""

import os
import signal
import time

import rebooted_host_outvotes as containers
from rebooted_host_outvotes import DAY, HOUR
from restarted_pair_outvotes import Pair
from rig import BINARY, CONTROL, SetUpFailed, Skipped, judge, require, unshare


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    unshare("--mount", "mount")
    containers.BINARY = os.environ["DEFECTS_PREVIOUS"]
    with Pair(memory_mib=256) as cluster:
        containers.BINARY, keys = BINARY, [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            cluster.client().insist("SET", key, 1, "EX", HOUR)
        for node in range(3):
            cluster.stop(node, how=signal.SIGTERM)
            cluster.start(node)
            time.sleep(1)
            cluster.settle()
        if (done := cluster.command("upgrade", "finalize")).returncode:
            raise SetUpFailed(done.stdout)
        time.sleep(3 if CONTROL else 0)
        cluster.stop(0, 1, 2)
        cluster.set_clock(DAY)
        cluster.start(0, 1)
        time.sleep(8)
        cluster.set_clock(0)
        cluster.start(2)
        time.sleep(3)
        gone = len(keys) - cluster.client(2).insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
