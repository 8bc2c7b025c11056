"""A shard has been lost for a while. A client pipelines a SET and a GET for it, and then 1,500 single-key scripts for a healthy shard.
The SET is refused after 1.7 seconds, and the GET within milliseconds of that. The scripts must be served. Nearly all get OVERLOADED.

Promise 4, P104, and docs/reference/commands.md: after one slow failure "each success wins the next command about a second, unless a
second failure has taken that long too", which is "over a tenth of a second". The second failure here costs no time.

The cause, now fixed: `Arrivals::charge_held_up_input` (core/redis/src/session/arrivals.rs) measures every failure from `served_at`, which only a success
moves. So one wait is counted again for each failure that follows it. The control leaves the GET out."""

import time

from rig import CONTROL, Cluster, SetUpFailed, judge
from slow_loads import lose_far_shard, require_served, slow_script, timed_replies


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        lost, healthy = lose_far_shard(cluster)
        time.sleep(25)  # Node 0 forgets that the shard is silent.
        client, script = cluster.client(timeout=30), slow_script(healthy)
        client.insist(*script)
        head = [("SET", lost, 1), *([] if CONTROL else [("GET", lost)])]
        replies = timed_replies(client, [*head, *[script] * 1500])
        first, last = replies[0][1], replies[len(head) - 1][1]
        if first < 1 or last - first > 0.05:
            raise SetUpFailed(f"the refusals came after {first:.2f} and {last:.2f} s")
        require_served(replies[len(head) :])


judge(check)
