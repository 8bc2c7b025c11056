"""A shard has been lost for six seconds, and one node has had no request for it. Through that node, a script reads two
pages of SCAN, which both lie in a healthy shard, and then makes 110 dependent calls on those keys. It must be served, and must
not wait for the lost shard. It waits 1.7 seconds, and often has too little time left.

Promise 4: "All other shards keep serving".

The cause is scan_ahead::widen, which makes the second scan three times as long, so that it enters the next shard. A node
learns that a shard is lost only by waiting for it, however long ago that happened. In the control no shard is lost."""

import itertools
import time

from rig import CONTROL, Cluster, failed, judge, require

TWO_PAGES = """local page = redis.call('SCAN', 0, 'COUNT', 80)
page = redis.call('SCAN', page[1], 'COUNT', 80)
local at = 1
for i = 1, 110 do at = (at * 7 + redis.call('GET', page[2][at])) % 80 + 1 end
return at"""


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        cluster.settle()
        client = cluster.client()
        client.insist("MSET", *[word for n in range(1600) for word in (f"k{n}", n)])
        first, second = [holders for _, holders in sorted({(it[0], tuple(it[2])) for it in map(cluster.locate, cluster.tags[:2])})]
        pair = next(it for it in itertools.combinations(second, 2) if not set(it) <= set(first))
        if not CONTROL:
            cluster.stop(*pair)
        time.sleep(6)
        seen = []
        for node in set(range(5)) - set(second):
            began = time.monotonic()
            reply = cluster.client(node)("EVAL", TWO_PAGES, 0)
            if failed(reply) or time.monotonic() - began > 1.5:
                seen.append(f"{reply!s:.45} after {time.monotonic() - began:.1f} s")
        require(not seen, f"a script on a healthy shard got {seen}")


judge(check)
