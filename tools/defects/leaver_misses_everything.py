"""A client subscribes, to wait for one notice. Its node is cut off for under a second, in which the notice is published. The client gives up and
unsubscribes, and gets a normal confirmation. Its node learns of the gap within a second or two, but never closes it. In the control it has heard an earlier message.

Promise: a subscriber gets every message or is closed (N12). known-bugs.md says that such a leaver escapes only if its node takes over 30 s to find out.
Cause: `close_recent_leavers` passes over a connection that has heard nothing, even if it was subscribed when the missed message was published."""

import time

from grids import Grid, own_network
from rig import CONTROL, failed, judge, require


def check():
    own_network()
    with Grid(3, 6) as cluster:
        escaped = 0
        for _ in range(3):
            cluster.settle()
            listener, publisher = cluster.client(1), cluster.client(0)
            listener("SUBSCRIBE", "done")
            publisher("PUBLISH", "done" if CONTROL else "other", "earlier")
            CONTROL and listener.receive()
            cluster.cut([1], [0, 2])
            publisher("PUBLISH", "other", b"x" * 100_000)
            count = publisher("PUBLISH", "done", "now")
            reply = listener("UNSUBSCRIBE", "done")
            cluster.mend()
            time.sleep(6)
            escaped += not failed(count) and reply[0] == b"unsubscribe" and listener("PING") == "PONG"
        require(not escaped, f"{escaped} of 3 subscribers missed a message, and were never closed")


judge(check)
