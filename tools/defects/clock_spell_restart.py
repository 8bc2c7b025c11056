"""One node is down, and another's clocks leap two hours while a trade commits. The cluster is idle for a while, the
third node returns, and every node is then restarted with a right clock. A trade commits, and the feed is asked for
all since just before it. It must list that trade (docs/learn/history.md).

When clocks agree again a leader logs its hybrid clock, and a search for a later time passes over all that is below
that (core/shard/src/history/seek.rs). After a restart the hybrid clock went on from the last commit, which is lower,
so new commits were passed over too. The control leaves the clocks alone."""

import time

from rig import CONTROL, judge, require
from wrong_clock import LeapCluster


def check():
    with LeapCluster(memory_mib=512, shards=2) as cluster:
        client = cluster.client(1)
        client.insist("HISTORY", "ENABLE", 30 * 86400)
        cluster.stop(2)
        time.sleep(3)
        cluster.set_clock(0 if CONTROL else 7200)
        time.sleep(3)
        client.insist("MSET", *[word for tag in cluster.tags for word in (tag, 1)])
        time.sleep(25)
        cluster.start(2)
        time.sleep(2)
        cluster.stop(0, 1, 2)
        cluster.set_clock(0)
        cluster.start(0, 1, 2)

        client.insist("GET", "wallet")
        time.sleep(3)
        since = int(time.time() * 1000)
        time.sleep(1)
        client.insist("TXN", "the-trade", "ADD", "wallet", 1)
        time.sleep(1)
        feed = cluster.command("changes", "--since", since, via=1)
        require("the-trade" in feed.stdout, f"changes --since leaves a trade out, and says: {feed.stdout.strip():.100}")


judge(check)
