"""A TXN takes the next order number with ADD and GET, and a script stamps the order's own key with `TIME`. Nine game
servers send it, and all clocks are the same. A later number must not have an earlier time, but about a quarter do.
f4bd482c is as bad, so the fix of script_time_runs_back misses this. In the control the keys are on one shard.

`TIME` must not run backwards along the commits on a key.

Cause: ScriptTime::renew looks only at the keys of the script's own shard, while the part on the counter's shard may wait
and be passed by later transactions. TimeOrder covers only scripts that run in their session."""

from rig import CONTROL, Cluster, at_once, judge, require

STAMP = """
local time = redis.call('TIME')
local now = time[1] * 1000000 + time[2]
redis.call('SET', KEYS[1], now)
return now
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()

        def order(server):
            client, number = cluster.client(server % cluster.size), ("ADD", "orders", 1, "GET", "orders")
            names = [f"{'{orders}' if CONTROL else 'order'}:{server}:{n}" for n in range(120)]
            return [client.insist("TXN", it, *number, "EVAL", STAMP, 1, it, 0)[1] for it in names]

        orders = sorted((int(number), now) for replies in at_once(order, range(9)) for number, now in replies)
        steps = [later[1] - earlier[1] for earlier, later in zip(orders, orders[1:], strict=False)]
        back = sum(step < 0 for step in steps)
        require(not back, f"in {len(orders)} orders the time ran back {back} times, by up to {-min(steps)} microseconds")


judge(check)
