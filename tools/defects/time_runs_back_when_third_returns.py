"""One of three clocks is 1.5 s fast, and is never changed. Another node is restarted, and is away for a few seconds. Scripts
stamp a list with `TIME` throughout. While that node is away, both others tell the fast clock's time. When it is back, the times in
the list run back by 1.5 s. In the control no node is restarted.

docs/reference/scripts.md: `TIME` "is never earlier than the time that those were told, even if the nodes' clocks differ. It goes
back only if most clocks are set back by over half a second."

Cause: two clocks within DISPUTE (2 s) count as agreed, so `Clock::tell_time` tells the fast one. Once the third clock narrows the
interval, `credible` (core/model/src/types/told_time.rs) drops a told time that is over AGREEMENT (0.5 s) ahead."""

from __future__ import annotations

import time

from rig import CONTROL, judge, require
from wrong_clock import ClockCluster

STAMP = """
local time = redis.call('TIME')
redis.call('RPUSH', KEYS[1], time[1] .. string.format('%06d', time[2]))
"""


def check() -> None:
    with ClockCluster(memory_mib=512) as cluster:
        lists, clients = [tag + "times" for tag in cluster.tags], [cluster.client(0), cluster.client(1)]

        def stamp(seconds: int) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                for client in clients:
                    for key in lists:
                        client("EVAL", STAMP, 1, key)

        cluster.set_clock(1.5)
        time.sleep(2)
        stamp(1)
        if not CONTROL:
            cluster.stop(2)
        stamp(6)
        if not CONTROL:
            cluster.start(2)
        stamp(4)
        for key in lists:
            times = [int(it) for it in clients[1].insist("LRANGE", key, 0, -1)]
            back = max(earlier - later for earlier, later in zip(times, times[1:], strict=False))
            require(back <= 0, f"no clock was set back, but the time ran back by {back / 1000:.0f} ms")


judge(check)
