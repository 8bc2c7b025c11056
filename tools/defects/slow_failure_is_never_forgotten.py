"""A shard is lost. A pipeline has one SET for it, which is refused after 1.7 seconds, and then 600 commands for a healthy
shard, which succeed. A second SET for the lost shard is refused at once. The 1,100 slow scripts behind it are for the healthy
shard, and must be served. Nearly all get OVERLOADED.

Promise 4, P104, and docs/reference/commands.md: "After a failure that has taken over a tenth of a second, a load is being
served again once 128 commands in a row have succeeded". Those have succeeded, and the second failure took no time.

The cause was in core/redis/src/session/arrivals.rs. A slow failure was forgotten only when the node caught up with the
client, so every later failure of the load counted as slow. In the control the first SET is sent beforehand, by itself."""

import time

from rig import CONTROL, Cluster, SetUpFailed, failed, judge
from slow_loads import lose_far_shard, require_served, slow_script, timed_replies


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        lost, healthy = lose_far_shard(cluster)
        time.sleep(25)  # Node 0 forgets that the shard is silent.
        client = cluster.client(timeout=30)
        client.insist("SET", healthy, 1)
        refused, script = ("SET", lost, 1), slow_script(healthy, 20000)
        client.insist(*script)  # A script that is new to the node would go by itself.
        if CONTROL:
            client(*refused)
        head = [*([] if CONTROL else [refused]), *[("SET", healthy, 1)] * 400, *[script] * 200]
        replies = timed_replies(client, [*head, refused, *[script] * 1100])
        if any(failed(reply) for reply, _ in replies[1 : len(head)]):
            raise SetUpFailed("the load did not recover from the first refusal")
        if replies[len(head)][1] - replies[len(head) - 1][1] > 0.1:
            raise SetUpFailed("the second refusal was slow")
        require_served(replies[len(head) + 1 :])


judge(check)
