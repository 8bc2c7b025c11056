"""One node is down, and the wall clock of another is a year fast while history is turned on. The clock is put right,
the third node returns and a trade commits. The feed is asked for all since just before that trade. It must list the
trade: a wrong clock may only make --since start early or late "near the times which that clock gave" (docs/learn/history.md).

Of two clocks that differ, the later one dates things (core/model/src/types/wall_time.rs). Each leader logs that date
as the earliest that the feed can start at (core/shard/src/history.rs), and only setting the period again lowers it.
The control leaves the clock alone."""

import time

from rig import CONTROL, judge, require
from wrong_clock import YEAR, ClockCluster


def check():
    with ClockCluster(memory_mib=512) as cluster:
        client = cluster.client(1)
        client.insist("MSET", *[word for tag in cluster.tags for word in (tag, 1)])
        cluster.stop(2)
        time.sleep(3)
        cluster.set_clock(0 if CONTROL else YEAR)
        time.sleep(2)
        client.insist("HISTORY", "ENABLE", 30 * 86400)
        cluster.set_clock(0)
        cluster.start(2)
        cluster.settle()

        time.sleep(4)
        since = int(time.time() * 1000)
        time.sleep(1)
        client.insist("TXN", "the-trade", "ADD", "wallet", 1)
        feed = cluster.command("changes", "--since", since, via=1)
        require("the-trade" in feed.stdout, f"with every clock right, changes --since says: {feed.stdout.strip():.100}")


judge(check)
