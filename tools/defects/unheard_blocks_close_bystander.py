"""As tools/defects/unheard_publishes_close_bystander.py, but the PUBLISHes to channels that nobody listens to come from scripts, with names of 1 kB.
A subscriber of a quiet channel is closed. The control leaves them out.

Promise: commands.md lists when a subscriber is closed, and this one missed nothing (N12).
Cause: past the room, a transaction's unheard message still leaves a record, which counts toward the bound in `release` (held.rs)."""

import signal
import sys
import time

from rig import CONTROL, Cluster, at_once, failed, judge, require

SCRIPT = "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'other', 'x')"


def check():
    with Cluster(memory_mib=256) as cluster:
        closed, sent = 0, []
        cluster.settle()
        time.sleep(2)
        for _ in range(3):
            cluster.settle()
            key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] == 0) + "visits"
            listener, callers = cluster.client(1), [cluster.client(2) for _ in range(8)]
            listener("SUBSCRIBE", "quiet")
            for caller in callers:
                caller.send([("EVAL", SCRIPT, 1, key)] * 200)
            time.sleep(0.04)
            cluster.processes[2].send_signal(signal.SIGSTOP)
            end = time.monotonic() + 2
            fan_out = f"redis.call('INCR', KEYS[1]) for n = 1, {0 if CONTROL else 500} do redis.call('PUBLISH', ARGV[1] .. n, 1) end return 500"

            def shop(_, end=end, fan_out=fan_out, key=key):
                client, count = cluster.client(1), 0
                while time.monotonic() < end:
                    reply = client("EVAL", fan_out, 1, key, "p" * int(sys.argv[2] if sys.argv[2:] else 1000))
                    count += 0 if failed(reply) else reply
                return count

            sent.append(sum(at_once(shop, range(16))))
            cluster.processes[2].send_signal(signal.SIGCONT)
            time.sleep(1.5)
            closed += failed(listener("PING"))
            [it.close() for it in (listener, *callers)]
        require(
            not closed, f"{closed} of 3 subscribers of an unused channel were closed, after {sent} unheard messages"
        )


judge(check)
