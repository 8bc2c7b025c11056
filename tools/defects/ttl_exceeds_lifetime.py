"""`TTL` answers more than the lifetime that a script has just given the key, in the same block or pipeline.

Clients send `MULTI`, a script that does `SET key v EX 10`, `PTTL key`, `EXEC`, as a rate limiter or a lock does. Redis never
answers more than 10,000. Here the answer is greater by as long as the block took to reach its leader and get its key. Load alone
makes that 1 to 20 ms now and then, and here the leader pauses for 0.2 s. The control sends the `SET` itself in place of the script.

Promise: P44 (commands behave as in Redis 7), and P31: the block's commands disagree about the time.

Cause: a leader gives a script a new time whenever one of its keys has been written (`ScriptTime::renew`,
core/shard/src/txn/job/script_time.rs), and its lifetimes count from that. The `PTTL` beside it counts from the `origin` that the
session put into its `ReplyFormat::Expiry` before the request left (core/redis/src/commands/expiry.rs, `tell`).
"""

import signal
import time

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = "return redis.call('SET', KEYS[1], 1, 'EX', 10)"


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        key, seen = cluster.tags[0] + "lease", []
        lease = ("SET", key, 1, "EX", 10) if CONTROL else ("EVAL", SCRIPT, 1, key)
        for _ in range(8):
            leader = cluster.locate(key)[1]
            client = cluster.client((leader + 1) % 3)
            client.insist(*lease)
            cluster.processes[leader].send_signal(signal.SIGSTOP)
            client.send([("MULTI",), lease, ("PTTL", key), ("EXEC",)])
            time.sleep(0.2)
            cluster.processes[leader].send_signal(signal.SIGCONT)
            reply = [client.receive() for _ in range(4)][-1]
            seen += [] if failed(reply) else [reply[1]]
            time.sleep(0.5)
        require(max(seen) <= 10_000, f"just after a lifetime of 10000 ms was set, PTTL answered {seen}")


judge(check)
