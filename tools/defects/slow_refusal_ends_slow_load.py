"""A shard has been lost for a while, and the client's node has not asked for it lately. A client pipelines one SET for it,
and then a load of 1,500 single-key scripts for a healthy shard. Those must be served, as they are without that SET.
Nearly all get OVERLOADED.

Promise 4: "A key that only single-shard commands have named is served while its shard has a majority, however those
commands were pipelined". P104: a bulk load is slowed down, and is not refused by a cluster that has room.

Unlike in one_refusal_ends_slow_load.py, the node does not know of the loss, so the SET takes 1.7 seconds. The cause was that
core/redis/src/session/arrivals.rs wanted 128 successes in the 0.3 seconds that were left.
In the control the first SET is for the healthy shard."""

import collections
import itertools
import threading
import time

from rig import CONTROL, Cluster, SetUpFailed, encode, failed, judge, require

SLOW = "for i = 1, 6000 do end return redis.call('INCR', KEYS[1])"


def check():
    with Cluster(size=5, shards=8, memory_mib=512) as cluster:
        cluster.settle()
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}

        def lost_with(pair):
            return [tag for tag, nodes in holders.items() if set(pair) <= nodes]

        lost = next(tag for tag, nodes in holders.items() if 0 not in nodes)
        pair = min(itertools.combinations(holders[lost], 2), key=lambda it: len(lost_with(it)))
        healthy = next(tag for tag in cluster.tags if tag not in lost_with(pair))
        cluster.stop(*pair)
        time.sleep(25)
        client = cluster.client(timeout=30)
        client.insist("SET", healthy, 1)
        commands = [("SET", healthy if CONTROL else lost, 1), *[("EVAL", SLOW, 1, healthy + "n")] * 1500]
        sender = threading.Thread(target=client.socket.sendall, args=(b"".join(map(encode, commands)),))
        began = time.monotonic()
        sender.start()
        client.receive()
        waited = time.monotonic() - began
        replies = [client.receive() for _ in commands[1:]]
        sender.join()
        if waited < 1 and not CONTROL:
            raise SetUpFailed(f"the SET was refused after only {waited:.2f} s")
        refused = collections.Counter(reply.code for reply in replies if failed(reply))
        require(not refused, f"of 1,500 commands for a healthy shard, these were refused: {dict(refused)}")


judge(check)
