"""A shard has been lost for a while, and the client's node has not asked for it lately. A client pipelines one SET for it,
and then a load of 1,500 single-key scripts for a healthy shard. Those must be served, as they are without that SET.
Nearly all get OVERLOADED.

Promise 4: "A key that only single-shard commands have named is served while its shard has a majority, however those
commands were pipelined". P104: a bulk load is slowed down, and is not refused by a cluster that has room.

Unlike in one_refusal_ends_slow_load.py, the node does not know of the loss, so the SET takes 1.7 seconds. The cause was that
core/redis/src/session/arrivals.rs wanted 128 successes in the 0.3 seconds that were left.
In the control the first SET is for the healthy shard."""

import time

from rig import CONTROL, Cluster, SetUpFailed, judge
from slow_loads import lose_far_shard, require_served, slow_script, timed_replies


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        lost, healthy = lose_far_shard(cluster)
        time.sleep(25)  # Node 0 forgets that the shard is silent.
        client = cluster.client(timeout=30)
        client.insist("SET", healthy, 1)
        replies = timed_replies(client, [("SET", healthy if CONTROL else lost, 1), *[slow_script(healthy)] * 1500])
        if (waited := replies[0][1]) < 1 and not CONTROL:
            raise SetUpFailed(f"the SET was refused after only {waited:.2f} s")
        require_served(replies[1:])


judge(check)
