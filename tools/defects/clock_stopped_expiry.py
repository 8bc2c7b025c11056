"""A node is suspended for 20 s with both its wall clock and its monotonic clock stopped, as some hypervisors do.
As soon as it runs again it is sent SET EX 10. The key must still be there a second later, or the command must
have been refused (docs/guarantees.md: one wrong clock deletes nothing).

The node carries its readings of other clocks forward by its monotonic clock (core/model/src/types/wall_time.rs),
so until its next reading, at most half a second later, they all agree with its own. The control leaves the clocks running."""

import signal
import time

from rig import CONTROL, failed, judge, require
from wrong_clock import ClockCluster

PAUSE = 20


class Suspendable(ClockCluster):
    def options(self, node):
        options = super().options(node)
        if node == 0:
            del options["env"]["FAKETIME_CACHE_DURATION"]
            options["env"].update(FAKETIME_DONT_FAKE_MONOTONIC="0", FAKETIME_NO_CACHE="1")
        return options


def check():
    with Suspendable(memory_mib=512) as cluster:
        node = cluster.processes[0]
        node.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        (cluster.root / "clock").write_text("+0" if CONTROL else f"-{PAUSE}")
        node.send_signal(signal.SIGCONT)
        reply = cluster.client(0)("SET", "key", 1, "EX", 10)
        time.sleep(1)
        is_there = cluster.client(1).insist("EXISTS", "key")
        require(failed(reply) or is_there, "a key that had ten seconds to live is gone after one")


judge(check)
