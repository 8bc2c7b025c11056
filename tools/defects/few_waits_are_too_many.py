"""On an idle cluster, a script decodes a price list of 3,000 numbers, and then follows a chain of 16 keys on several shards.
It must be answered. Instead it always gets "ERR script waited for too many replies ... the limit is about 150 commands that each
depend on the last", though it has 17 commands and does a third of the work that it may. The previous release answers it.

"A request within the stated limits is served" (N6), and a program that ran on the previous release must keep working.

Cause: ask_for_time (core/redis/src/commands/scripts/in_session.rs, ef5daf1f) counts the pause for each run's allowance, not for its
work. A script that needs just over a quarter of the limit has the whole allowance, which counts 60 ms a run, so MAX_PACED is 15 runs.
The control has a short price list."""

import json

from rig import CONTROL, Cluster, judge, require

WALK = """local prices = cjson.decode(redis.call('GET', 'prices'))
local key = 'step:0'
for _ = 1, ARGV[1] do key = redis.call('GET', key) end
return key"""
STEPS = 16


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client = cluster.client()
        client.insist("SET", "prices", json.dumps(list(range(30 if CONTROL else 3000))))
        for n in range(STEPS):
            client.insist("SET", f"step:{n}", f"step:{n + 1}")
        replies = [client("EVAL", WALK, 0, STEPS) for _ in range(3)]
        require(b"step:%d" % STEPS in replies, f"a script of {STEPS + 1} commands got {replies[-1]}")


judge(check)
