"""A client sends a pipeline of 250 MB before it takes any reply, to a node whose disk has room for under 200 MB of it.
One write in it follows CLIENT REPLY SKIP. The client takes the replies that it is owed, and then makes two payments.
It must get their replies. Instead the node has also refused aloud the SKIP and the skipped write, so every later reply
is two places late: both payments are told OVERLOADED, though they took effect. The control's disk has room.

P153, docs/reference/commands.md: CLIENT REPLY drops replies, and "errors are dropped too". P25, P45.

Cause: `refuse_input` (core/redis/src/session/refusals.rs) follows MULTI, EXEC and WATCH, but not CLIENT REPLY."""

from full_spool_stops_reading import SmallDisk, send_unread
from rig import CONTROL, brief, eventually, judge, require, unshare


def check():
    unshare("--mount", "mount")
    SmallDisk.mib = 1200 if CONTROL else 400
    with SmallDisk(memory_mib=256) as cluster:
        client, other = cluster.client(timeout=20), cluster.client(1)
        reads = [("GET", "profile")] * 1000 + [("GET", "k" * 1000)] * 250_000
        send_unread(client, [*reads[:5000], ("CLIENT", "REPLY", "SKIP"), ("SET", "seen", 1), *reads[5000:]])
        for _ in reads:
            client.receive()
        told = [client("INCRBY", "wallet", 30) for _ in range(2)]
        eventually(5, lambda: other("GET", "wallet") != b"60" and "the payments were not made", "paying")
        require(told == [30, 60], f"two payments took effect, and were told {' and '.join(map(brief, told))}")


judge(check)
