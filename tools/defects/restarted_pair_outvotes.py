"""Three nodes run as containers with addresses of their own, two of them on one machine. The other machine is down. The pair's
processes are restarted in turn, and then their one wall clock is a day fast for a few seconds. No key with an hour to live may go.
This is the simulator's `two_nodes_on_one_machine_give_its_clock_one_vote`, with a restart.

N8, docs/internals/time.md: "One clock is wrong, by any amount. It is outvoted, and neither deletes nor hides anything."

Cause: kernels are remembered for one run only, and a member that has not named one is taken to share everybody's
(`is_not_everybodys` in core/node/src/wall_clocks/machines.rs). The control leaves out the restarts."""

import signal
import time

from rebooted_host_outvotes import DAY, HOUR, Containers
from rig import CONTROL, judge, require, unshare


class Pair(Containers):
    each = 2


def check():
    unshare("--mount", "mount")
    with Pair(memory_mib=256) as cluster:
        keys = [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            cluster.client().insist("SET", key, 1, "EX", HOUR)
        cluster.stop(2)
        for node in () if CONTROL else (0, 1):
            cluster.stop(node, how=signal.SIGTERM)
            cluster.start(node)
            time.sleep(2)
        time.sleep(4)
        cluster.set_clock(DAY)
        time.sleep(3)
        cluster.set_clock(0)
        cluster.start(2)
        gone = len(keys) - cluster.client(2).insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
