"""As shared_hostage.py, but each pipeline has 2,000 INCRs. By promise 4 every key on a shard that kept its
majority must be readable a few seconds later. The writes of a long pipeline share transactions that span shards
(core/redis/src/session/pipeline/batch.rs), since one round of consensus for each makes clients repeat them
(resent_pipeline.py). If the anchor of one was lost, keys on healthy shards were held. It is a race, tried three times."""

import itertools
import random
import threading
import time

from rig import CONTROL, Cluster, at_once, failed, judge, require

CONNECTIONS, DEPTH = 8, 1 if CONTROL else 2000


def attempt():
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        cluster.settle()
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}

        def lost_with(pair):
            return tuple(tag for tag, nodes in holders.items() if set(pair) <= nodes)

        pairs = filter(lost_with, itertools.combinations(range(1, 5), 2))
        pair = min(pairs, key=lambda pair: len(lost_with(pair)))
        stop, refused = threading.Event(), []

        def write():
            client = cluster.client(timeout=60)
            while not stop.is_set():
                keys = [f"{random.choice(cluster.tags)}{random.getrandbits(40)}" for _ in range(DEPTH)]
                replies = client.pipeline([("INCR", key) for key in keys])
                refused.extend(key for key, reply in zip(keys, replies) if failed(reply))

        writers = [threading.Thread(target=write) for _ in range(CONNECTIONS)]
        for writer in writers:
            writer.start()
        time.sleep(2)
        cluster.stop(*pair)
        time.sleep(0.5)
        stop.set()
        for writer in writers:
            writer.join()
        time.sleep(6)
        keys = [key for key in refused if not key.startswith(lost_with(pair))] or ["none"]
        sample = random.sample(keys, min(len(keys), 300))
        held = sum(at_once(lambda key: key != "none" and failed(cluster.client()("GET", key)), sample))
        require(not held, f"{held} keys on healthy shards cannot be read, though each was written alone")


judge(lambda: [attempt() for _ in range(3)])
