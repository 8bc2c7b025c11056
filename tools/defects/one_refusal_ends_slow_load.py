"""A shard has been lost for seconds. A client pipelines one SET for it, and then a load of 1,500 single-key scripts for a
healthy shard. Those must be served, as they are without that SET. Nearly all get OVERLOADED.

Promise 4: "A key that only single-shard commands have named is served while its shard has a majority, however those
commands were pipelined". P104: a bulk load is slowed down, and is not refused by a cluster that has room.

The cause was in Arrivals::note_served. Behind any failure, even one that came at once as this does, a load got no new time
until 128 commands in a row had succeeded. In the control the first SET is for the healthy shard."""

import collections
import itertools
import threading
import time

from rig import CONTROL, Cluster, encode, failed, judge, require

SLOW = "for i = 1, 6000 do end return redis.call('INCR', KEYS[1])"


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        cluster.settle()
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}

        def lost_with(pair):
            return [tag for tag, nodes in holders.items() if set(pair) <= nodes]

        # Node 0 has no replica of the lost shard, so it has yet to learn of the loss.
        lost = next(tag for tag, nodes in holders.items() if 0 not in nodes)
        pair = min(itertools.combinations(holders[lost], 2), key=lambda it: len(lost_with(it)))
        healthy = next(tag for tag in cluster.tags if tag not in lost_with(pair))
        cluster.stop(*pair)
        time.sleep(6)
        client = cluster.client(timeout=30)
        client.insist("SET", healthy, 1)
        commands = [("SET", healthy if CONTROL else lost, 1), *[("EVAL", SLOW, 1, healthy + "n")] * 1500]
        sender = threading.Thread(target=client.socket.sendall, args=(b"".join(map(encode, commands)),))
        sender.start()
        replies = [client.receive() for _ in commands]
        sender.join()
        refused = collections.Counter(reply.code for reply in replies[1:] if failed(reply))
        require(not refused, f"of 1,500 commands for a healthy shard, these were refused: {dict(refused)}")


judge(check)
