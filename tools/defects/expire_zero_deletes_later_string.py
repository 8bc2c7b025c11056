"""One script across shards renews a session, a string, with `TIME`. Another ends it with `EXPIRE key 0`, and notes its own `TIME`. They
race. If the session is gone in the end, it was ended last, so the time of its end must be the later one. It often was not. All clocks
are right, and nothing fails. In the control the session is a hash.

docs/reference/scripts.md: `TIME` "is never earlier than the time that those [earlier commits] were told". The page spares a key whose
lifetime is only set, but da9e905f and journal/bugs/clocks/time-runs-back-after-expire-zero.md take a lifetime that deletes for a write.

The cause: the key gets a `Timed` check, but `is_overtaken` (core/shard/src/eval/plan/timed.rs) looked only at the overlay's fields. A
deleted string has none, so `names` was empty and the undo log was never asked."""

import random
import threading
import time

from rig import CONTROL, Cluster, at_once, judge, require

SESSIONS = 1000
SCRIPT = """
local time = redis.call('TIME')
local now = time[1] .. string.format('%%06d', time[2])
%s
redis.call('SET', KEYS[2], now)
return now
"""
RENEW = SCRIPT % ("redis.call('HSET', KEYS[1], 'seen', now)" if CONTROL else "redis.call('SET', KEYS[1], now)")
END = SCRIPT % "for _ = 1, 10000 do end redis.call('EXPIRE', KEYS[1], 0)"


def check() -> None:
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        sessions, together = [f"{cluster.tags[0]}session:{n}" for n in range(SESSIONS)], threading.Barrier(2, timeout=30)

        def race(ends: int) -> list[int]:
            client, times = cluster.client(ends), []
            for key in sessions:
                together.wait()
                time.sleep(0 if ends else random.random() * 0.003)
                times.append(int(client.insist("EVAL", END if ends else RENEW, 2, key, cluster.tags[1 + ends] + "last")))
            return times

        client, (renewed, ended) = cluster.client(), at_once(race, range(2))
        back = [r - e for key, r, e in zip(sessions, renewed, ended, strict=True) if r > e and not client.insist("EXISTS", key)]
        require(not back, f"{len(back)} of {SESSIONS} sessions were ended with an earlier time than they held, by up to {max(back, default=0)} µs")


judge(check)
