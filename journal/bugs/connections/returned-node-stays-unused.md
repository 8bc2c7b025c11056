# Cluster-mode clients ignore a node that has returned

This bug is open: with their default settings, redis-py, ioredis, Jedis and Lettuce may never again use a node that was down when they fetched their map.

**Who found it.** The test of stock clients in a rolling restart.

**How it shows.** A redis-py client starts while one of three nodes is down. Thirty seconds after new clients have begun to use that node, it still sends it nothing. That costs only a hop.

**The cause.** These clients fetch a map only after a failure or a redirect, and every node serves every key.

**Why it is open.** A healthy node could prompt them only by an error or by hanging up, and both [have made clients pay twice](../../decisions/closing-when-cut-off.md#coming-back).

**The test.** `tools/defects/returned_node_stays_unused.py` is expected to fail. It tries only redis-py.
