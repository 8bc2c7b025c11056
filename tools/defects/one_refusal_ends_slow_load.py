"""A shard has been lost for seconds. A client pipelines one SET for it, and then a load of 1,500 single-key scripts for a
healthy shard. Those must be served, as they are without that SET. Nearly all get OVERLOADED.

Promise 4: "A key that only single-shard commands have named is served while its shard has a majority, however those
commands were pipelined". P104: a bulk load is slowed down, and is not refused by a cluster that has room.

The cause was in Arrivals::note_served. Behind any failure, even one that came at once as this does, a load got no new time
until 128 commands in a row had succeeded. In the control the first SET is for the healthy shard."""

import time

from rig import CONTROL, Cluster, judge
from slow_loads import lose_far_shard, require_served, slow_script, timed_replies


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        lost, healthy = lose_far_shard(cluster)
        time.sleep(6)
        client = cluster.client(timeout=30)
        client.insist("SET", healthy, 1)
        replies = timed_replies(client, [("SET", healthy if CONTROL else lost, 1), *[slow_script(healthy)] * 1500])
        require_served(replies[1:])


judge(check)
