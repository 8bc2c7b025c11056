"""Eight clients make and delete session keys, beside 20,000 keys that never change. One more runs a script that
goes through SCAN, 1,000 keys a page, and deletes what matches. Nobody touches a key that matches, and there is no fault.
The script must get its turn. Instead it got "ERR script waited for too many replies" after two seconds.

docs/reference/scripts.md says of a script that calls SCAN: "Writes to all the keys that it goes through then wait for it".

The cause was that each page cost two runs from the top, so no try could end within a reservation.
In the control the same clients overwrite sessions that exist."""

import collections

import many_callers
from rig import CONTROL, Cluster, failed, judge, require

PURGE = """local cursor = '0'
repeat
  local page = redis.call('SCAN', cursor, 'MATCH', 'offer:*', 'COUNT', 1000)
  cursor = page[1]
  for _, key in ipairs(page[2]) do redis.call('DEL', key) end
until cursor == '0'
redis.call('SET', 'offer:1', 1)"""
PLAYERS, SECONDS = 8, 8


def check():
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        for first in range(0, 20000, 500):
            cluster.client().insist("MSET", *[word for n in range(first, first + 500) for word in (f"b:{n}", 1)])

        async def turn(caller, count):
            if caller.number < PLAYERS:
                key = f"session:{caller.number}:{0 if CONTROL else count}"
                await caller("SET", key, 1)
                await (caller("SET", key, 0) if CONTROL else caller("DEL", key))
                return "session"
            return "failed" if failed(await caller("EVAL", PURGE, 0)) else "answered"

        ports = [cluster.port + n % 3 for n in range(PLAYERS + 1)]
        seen = collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))
        require(
            seen["failed"] < 2 and seen["answered"],
            f"the script ran {seen['answered']} times and failed {seen['failed']} times in {SECONDS} s",
        )


judge(check)
