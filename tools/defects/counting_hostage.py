"""A client runs blocks that write to one shard and count all keys. Its node dies together with another, which
costs that shard its majority. By promise 4 every other shard must go on taking writes of new keys.
Such a block closes the gate of every shard, and the gate stayed closed for as long as its intent stood.
It is a race, tried three times. In the control the blocks do not count."""

import itertools
import threading
import time

from rig import CONTROL, Client, Cluster, eventually, failed, judge


def count_until_cut_off(client: Client, tag: str) -> None:
    # The shard that has most to log is the anchor.
    commands = [("SET", f"{tag}own", "x" * 2000), ("PING",) if CONTROL else ("DBSIZE",)]
    while not failed(client.block(commands)):
        pass


def attempt() -> None:
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        cluster.settle()
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}

        def lost_with(pair: tuple[int, ...]) -> list[str]:
            return [tag for tag, nodes in holders.items() if set(pair) <= nodes]

        pair = min(filter(lost_with, itertools.combinations(range(1, 5), 2)), key=lambda it: len(lost_with(it)))
        healthy = [tag for tag in cluster.tags if tag not in lost_with(pair)]
        counter = threading.Thread(target=count_until_cut_off, args=(cluster.client(pair[0]), lost_with(pair)[0]))
        counter.start()
        time.sleep(1)
        cluster.stop(*pair)
        counter.join()

        def complaint() -> str:
            replies = cluster.client().pipeline([("TXN", f"{tag}{time.time()}", "SET", f"{tag}new", 1) for tag in healthy])
            refused = sum(map(failed, replies))
            return f"{refused} of {len(healthy)} healthy shards refuse a new key" if refused else ""

        eventually(15, complaint, "after the loss")


judge(lambda: [attempt() for _ in range(3)])
