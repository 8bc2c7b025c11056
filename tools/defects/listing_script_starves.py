"""24 clients make and delete session keys, in a cluster of under 50 keys. One more runs Redis's best-known script, which
deletes the keys that match a pattern. Nobody else touches a key that matches, and there is no fault.
The script must get its turn. Instead it runs again and again, and gets OVERLOADED after two seconds.

docs/reference/scripts.md says that a script across shards runs again if a reply that it looked at would differ, and then
"waits for the keys or fields that changed, in order of arrival". Here no reply would differ.

Cause: a script's KEYS depends on a scan of all the keys, matching or not (core/redis/src/commands/scans.rs, list). That scan
must still hold at each of the script's later reads and at its commit, and any new key makes the script scan again
(core/redis/src/plan/scripts/snapshot.rs, replace and expire). Reservations name only keys, so none holds back a new one.
In the control the same clients overwrite sessions that exist."""

import collections

import many_callers
from rig import CONTROL, Cluster, judge, require, transient

PURGE = """local keys = redis.call('KEYS', ARGV[1])
for _, key in ipairs(keys) do redis.call('DEL', key) end
return #keys"""
PLAYERS, SECONDS = 24, 12


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        async def turn(caller, count):
            if caller.number < PLAYERS:
                key = f"session:{caller.number}:{0 if CONTROL else count}"
                await caller("SET", key, 1)
                await (caller("SET", key, 0) if CONTROL else caller("DEL", key))
                return "session"
            await caller("MSET", *[word for n in range(5) for word in (f"offer:{n}", 1)])
            return "refused" if transient(await caller("EVAL", PURGE, 0, "offer:*")) else "answered"

        ports = [cluster.port + n % 3 for n in range(PLAYERS + 1)]
        seen = collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))
        require(
            seen["refused"] < 2,
            f"beside {seen['session'] / SECONDS:.0f} sessions a second, the script ran {seen['answered']} times "
            f"and was refused {seen['refused']} times in {SECONDS} s",
        )


judge(check)
