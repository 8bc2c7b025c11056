"""A script takes a lock with SET NX PX 1000, and returns `TIME` plus 1000 ms as the end of the lease. The lock's leader is
paused for 0.4 s as the request comes. Nobody else must get the lock before that end, as in Redis and in f4bd482c. Instead
a second holder gets it 0.4 s early, by the scripts' own clock. In the control nothing is paused.

P11 (a pause never causes a wrong answer), and "scripts behave as in Redis 7" (docs/reference/scripts.md).

Cause: ScriptTime::renew (b8c8dcd5) moves `script.wall` on, but not `script.agreed`, from which lifetimes are counted. So
they differ by however long the script has travelled or waited: 23 ms under mere contention."""

import signal
import time

from rig import CONTROL, Cluster, SetUpFailed, judge, require

LEASE = """
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
return redis.call('SET', KEYS[1], ARGV[1], 'NX', 'PX', 1000) and {now, now + 1000}
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        leader = cluster.locate("lock")[1]
        client = cluster.client((leader + 1) % cluster.size)
        client.insist("EVAL", LEASE, 1, "{lock}other", "nobody")
        if not CONTROL:
            cluster.processes[leader].send_signal(signal.SIGSTOP)
        client.send([("EVAL", LEASE, 1, "lock", "ann")])
        time.sleep(0.4)
        cluster.processes[leader].send_signal(signal.SIGCONT)
        if not isinstance(first := client.receive(), list):
            raise SetUpFailed(first)
        while not (second := client.insist("EVAL", LEASE, 1, "lock", "bob")):
            time.sleep(0.01)
        require(first[1] - second[0] < 50, f"bob's lease began {first[1] - second[0]} ms before ann's ended")


judge(check)
