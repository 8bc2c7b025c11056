"""A shard has been lost for a while. A client pipelines a SET and a GET for it, and then 1,500 single-key scripts for a healthy shard.
The SET is refused after 1.7 seconds, and the GET within milliseconds of that. The scripts must be served. Nearly all get OVERLOADED.

Promise 4, P104, and docs/reference/commands.md: after one slow failure "each success wins the next command about a second, unless a
second failure has taken that long too", which is "over a tenth of a second". The second failure here costs no time.

The cause, now fixed: `Arrivals::charge_held_up_input` (core/redis/src/session/arrivals.rs) measures every failure from `served_at`, which only a success
moves. So one wait is counted again for each failure that follows it. The control leaves the GET out."""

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
        time.sleep(25)  # Node 0 forgets that the shard is silent.
        client, script = cluster.client(timeout=30), ("EVAL", SLOW, 1, healthy + "n")
        client.insist(*script)
        head = [("SET", lost, 1), *([] if CONTROL else [("GET", lost)])]
        commands = [*head, *[script] * 1500]
        sender = threading.Thread(target=client.socket.sendall, args=(b"".join(map(encode, commands)),))
        began = time.monotonic()
        sender.start()
        replies = [(client.receive(), time.monotonic() - began) for _ in commands]
        sender.join()
        first, last = replies[0][1], replies[len(head) - 1][1]
        if first < 1 or last - first > 0.05:
            raise SetUpFailed(f"the refusals came after {first:.2f} and {last:.2f} s")
        refused = collections.Counter(reply.code for reply, _ in replies[len(head) :] if failed(reply))
        require(not refused, f"of 1,500 commands for a healthy shard, these were refused: {dict(refused)}")


judge(check)
