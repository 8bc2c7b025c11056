"""A block's lifetime no longer counts from the `TIME` that the same block is told, so a lease ends earlier than it says.

With no fault, 96 clients queue for two busy lists with `MULTI, TIME, RPUSH, RPUSH, SET lease PX 60000, PEXPIRETIME, EXEC`.
As in Redis (P44), and in 46479ff47, the key must last until that `TIME` plus 60 s, to within 20 ms. It falls short by as
long as the block has waited: hundreds of ms here, and seconds behind a failover. A holder who reckons its lease from that
`TIME` overlaps with the next holder. (commands.md does say that a lifetime counts "from when its command starts", but
scripts keep the rule on purpose: "A lifetime counts from no earlier than the time that the script is told".)
The control has two clients, with lists of their own.

Cause: `leave_time_to_leader` (core/redis/src/commands/scripts.rs), which is new, has the anchor read `TIME` after all
waits. `ScriptTime::renew` moves only the script's own origin, and the block's other steps keep the session's.
"""

import time

from rig import CONTROL, Cluster, at_once, failed, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        end, shortfalls = time.monotonic() + 4, []

        def hold(number):
            client, lease = cluster.client(number % 3), f"lease:{number}"
            pushes = [("RPUSH", f"{tag}log{number if CONTROL else ''}", number) for tag in cluster.tags[:2]]
            while time.monotonic() < end:
                reply = client.block([("TIME",), *pushes, ("SET", lease, 1, "PX", 60_000), ("PEXPIRETIME", lease)])
                if not failed(reply):
                    shortfalls.append(int(reply[0][0]) * 1000 + int(reply[0][1]) // 1000 + 60_000 - reply[-1])

        at_once(hold, range(2 if CONTROL else 96))
        short = [it for it in shortfalls if it > 20]
        require(not short, f"{len(short)} of {len(shortfalls)} leases end before the block's TIME plus their lifetime, by up to {max(shortfalls)} ms")


judge(check)
