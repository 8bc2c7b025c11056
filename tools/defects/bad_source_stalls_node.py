"""A client sends a source of 64 KiB that does not compile, three times to each of three nodes. It must be refused in about
the time that compiling takes, "7 to 11 ms" or at worst 100 (docs/known-bugs.md), while other keys are served (P42). Instead
each holds its node's thread for over a second, and shards lose their leaders. The control has a name in the place of `or`.

The cause, now fixed: core/lua/src/assignments.rs takes `or` and `and` for names where it looks for targets, but for operators where it
looks for the end of the values. So each of 8,000 "statements" is followed to the end of the source, twice."""

import time

from rig import CONTROL, Cluster, judge, require

SOURCE = ("ab,ab=x " if CONTROL else "or,or=x ") * 8100 + "="


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        before, waits = cluster.elections(), []
        for node in [0, 1, 2] * 3:
            sender, other = cluster.client(node, 30), cluster.client(node, 30)
            other.insist("PING")
            sender.send([("EVAL", SOURCE, 0)])
            time.sleep(0.02)
            began = time.monotonic()
            other("PING")
            waits.append(time.monotonic() - began)
            require("compiling" in (reply := sender.receive()), f"the source got {reply}")
        elections = cluster.elections() - before
        require(min(waits) < 0.2, f"others waited {min(waits):.1f} to {max(waits):.1f} s, with {elections} elections")


judge(check)
