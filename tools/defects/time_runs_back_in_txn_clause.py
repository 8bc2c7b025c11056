"""Three servers race to take a door. Each sends a `TXN` whose script notes `TIME` in the server's own key, and whose `HSET` clause makes
it the holder, on another shard. Whoever holds the door in the end committed last, so it must have the latest time. It often has not.
One server's script has more work to do. All clocks are right, and nothing fails. In the control the script makes the `HSET` itself.

docs/reference/scripts.md: the script runs again if its transaction "would change a field or a member that has been written meanwhile,
unless by such a script with an earlier time". journal/decisions/time-in-scripts.md leaves "a clause on another shard" unordered only
before version 2. A `SET` clause is ordered.

The cause: `withhold_unordered_time` (core/coordinator/src/tasks/write/script_time.rs) leaves the script at its leader unless another
shard has a step that `has_order`. An unanswered write of a field has none, and only a session adds the `Timed` check for it."""

import random
import threading
import time

from rig import CONTROL, Cluster, at_once, judge, require

SERVERS, DOORS = 3, 500
NOTE = """
local time = redis.call('TIME')
for _ = 1, ARGV[1] do end
redis.call('SET', KEYS[1], time[1] .. string.format('%06d', time[2]))
if KEYS[2] then redis.call('HSET', KEYS[2], ARGV[2], ARGV[3]) end
"""


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        holders, together = cluster.tags[0] + "holders", threading.Barrier(SERVERS, timeout=30)

        def own(server: int, door: int) -> str:
            return f"{cluster.tags[1 + server]}took:{door}"

        def race(server: int) -> None:
            client, work = cluster.client(server), 0 if server else 10000
            for door in range(DOORS):
                together.wait()
                time.sleep(random.random() * 0.002 if server else 0)
                key = own(server, door)
                clauses = (2, key, holders, 3, work, door, server) if CONTROL else (1, key, 1, work, "HSET", holders, door, server)
                reply = client.insist("TXN", key + ":id", "EVAL", NOTE, *clauses)
                require(reply[0] in ("committed", b"committed"), f"a TXN got {reply}")

        at_once(race, range(SERVERS))
        client, back = cluster.client(), []
        for door in range(DOORS):
            times = [int(it) for it in client.insist("MGET", *[own(server, door) for server in range(SERVERS)])]
            back += filter(None, [max(times) - times[int(client.insist("HGET", holders, door))]])
        require(not back, f"{len(back)} of {DOORS} fields were last written with an earlier time, by up to {max(back, default=0)} µs")


judge(check)
