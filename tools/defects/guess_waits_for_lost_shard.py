"""Two of five nodes are killed, so one shard is lost. A script adds up twenty keys, reads a seller's fee, and then fills 80 orders,
all on healthy shards. Only if the seller had no fee would it read the default one, which is on the lost shard. The seller has a fee.
The script must be served. Instead it waits about 1.7 s for the lost shard and is then refused, whenever its node has not lately found
that shard lost. A shorter script is only late. The previous release serves it at once.

"Every shard with a majority keeps serving" (P6).

Cause: ReadAhead::guess (core/redis/src/commands/scripts/calls/read_ahead.rs, ef5daf1f) guesses nil for the first HGET, so the next read
has the key of the branch that is never taken. Guesses are forbidden only once that read has used up nearly all of the command's time.
The control keeps the default fee on a healthy shard."""

import time

from rig import CONTROL, Cluster, brief, failed, judge, require

FILL = """local sum = 0
for n = 1, 20 do sum = sum + (redis.call('GET', ARGV[1] .. n) or 0) end
local fee = redis.call('HGET', KEYS[1], 'fee') or redis.call('GET', ARGV[2])
for _ = 1, 80 do
    local order = redis.call('ZRANGE', KEYS[2], 0, 0)[1]
    redis.call('HSET', ARGV[1] .. 'order' .. order, 'fee', fee, 'state', 'filled')
    redis.call('HINCRBY', KEYS[1], 'fees', fee)
    redis.call('ZREM', KEYS[2], order)
end
return sum"""


def check():
    with Cluster(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        holders = {tag: cluster.locate(tag)[2] for tag in cluster.tags}
        lost, dead = next((tag, nodes[:2]) for tag, nodes in holders.items() if 0 not in nodes[:2])
        first, second, *_ = [tag for tag, nodes in holders.items() if not set(dead) <= set(nodes)]
        client, seller, book = cluster.client(), first + "seller", second + "book"
        client.insist("SCRIPT", "LOAD", FILL)
        cluster.stop(*dead)
        client.insist("HSET", seller, "fee", 3)
        client.insist("ZADD", book, *[word for n in range(200) for word in (n, n)])
        time.sleep(20)
        began = time.monotonic()
        reply = client("EVAL", FILL, 2, seller, book, first, (first if CONTROL else lost) + "fee")
        took = time.monotonic() - began
        require(not failed(reply) and took < 1.5, f"a script on healthy shards got {brief(reply)} after {took:.1f} s")


judge(check)
