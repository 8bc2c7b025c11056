"""One of three clocks is 1.8 s slow, and is never changed. Scripts stamp a list with `TIME` through node 1, whose clock is right.
All three processes are killed and restarted at once, but node 2, whose clock is right too, comes a few seconds late. The times in
the list run back by about a second. In the control node 2 starts with the others.

docs/reference/scripts.md: `TIME` "is never earlier than the time that those were told, even if the nodes' clocks differ. It goes
back only if most clocks are set back by over half a second."

The cause, now fixed: of two clocks that differ, `Timestamp::corrected` (core/model/src/types/time.rs) told the earlier. It
relied on `ToldTime` to hold `TIME` until that has caught up, but the told time is only in memory."""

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
        lists, client = [tag + "times" for tag in cluster.tags], cluster.client(1)

        def stamp(seconds: int) -> None:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                for key in lists:
                    client("EVAL", STAMP, 1, key)

        cluster.set_clock(-1.8)
        time.sleep(2)
        for _ in range(3):
            stamp(2)
            cluster.stop(0, 1, 2)
            cluster.start(0, 1, *[2] * CONTROL)
            stamp(3)
            cluster.start(*[2] * (not CONTROL))
            stamp(2)
            for key in lists:
                times = [int(it) for it in client.insist("LRANGE", key, 0, -1)]
                back = max(earlier - later for earlier, later in zip(times, times[1:], strict=False))
                require(back <= 0, f"no clock was set back, but the time ran back by {back / 1000:.0f} ms")


judge(check)
