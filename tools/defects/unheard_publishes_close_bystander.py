"""One node pauses for 2 s while its clients send publishing scripts, so the others hold messages. Meanwhile plain PUBLISHes go to
channels that NOBODY listens to (per-player channels of players who are offline). A subscriber of a quiet channel is closed.
The control leaves out those PUBLISHes. It takes about 250,000 names of 200 bytes on 256 MiB nodes.
Promise: commands.md lists when a subscriber is closed, and this one missed nothing (N12).
Cause: `publish` (subscriptions/held.rs) queues plain messages that count nobody, and their names count toward the bound in `release`."""

import signal
import time

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'other', 'x')"
PAD = 200


def check():
    with Cluster(memory_mib=256) as cluster:
        closed, sent = 0, []
        for _ in range(3):
            cluster.settle()
            key = next(tag for tag in cluster.tags if cluster.locate(tag)[1] == 0) + "visits"
            listener, shop, callers = cluster.client(1), cluster.client(1), [cluster.client(2) for _ in range(8)]
            listener("SUBSCRIBE", "quiet")
            for caller in callers:
                caller.send([("EVAL", SCRIPT, 1, key)] * 200)
            time.sleep(0.04)
            cluster.processes[2].send_signal(signal.SIGSTOP)
            end, count = time.monotonic() + 2, 0
            shop("EVAL", SCRIPT, 1, key)
            while time.monotonic() < end:
                count += 0 if CONTROL else shop.pipeline([("PUBLISH", f"{n:0{PAD}}", 1) for n in range(2000)]).count(0)
            cluster.processes[2].send_signal(signal.SIGCONT)
            time.sleep(1.5)
            closed += failed(listener("PING"))
            sent.append(count)
            [it.close() for it in (listener, shop, *callers)]
        require(
            not closed, f"{closed} of 3 subscribers of an unused channel were closed, after {sent} unheard messages"
        )


judge(check)
