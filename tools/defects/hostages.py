"""Eight connections pipeline writes, and two of five nodes die. Keys on the shards that keep a majority must be served."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections.abc import Callable

from rig import Client, Cluster, at_once, failed, require

CONNECTIONS = 8


def lose_pair_under(cluster: Cluster, send: Callable[[Client], None]) -> tuple[tuple[int, ...], tuple[str, ...]]:
    """Kills a pair of nodes while `send` is repeated on each connection. Returns it, and the tags of the lost shards."""
    cluster.settle()
    holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}

    def lost_with(pair: tuple[int, ...]) -> tuple[str, ...]:
        return tuple(tag for tag, nodes in holders.items() if set(pair) <= nodes)

    pairs = filter(lost_with, itertools.combinations(range(1, 5), 2))
    pair = min(pairs, key=lambda pair: len(lost_with(pair)))
    stop = threading.Event()

    def write() -> None:
        client = cluster.client(timeout=60)
        while not stop.is_set():
            send(client)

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
    return pair, lost_with(pair)


def read_after_increments(depth: int, most_reads: int | None = None) -> None:
    """Each pipeline has so many INCRs. The keys of those that fail are read, or a sample of them."""
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        refused: list[str] = []

        def send(client: Client) -> None:
            keys = [f"{random.choice(cluster.tags)}{random.getrandbits(40)}" for _ in range(depth)]
            replies = client.pipeline([("INCR", key) for key in keys])
            refused.extend(key for key, reply in zip(keys, replies, strict=True) if failed(reply))

        _, lost = lose_pair_under(cluster, send)
        keys = [key for key in refused if not key.startswith(lost)] or ["none"]
        if most_reads:
            keys = random.sample(keys, min(len(keys), most_reads))
        held = sum(at_once(lambda key: key != "none" and failed(cluster.client()("GET", key)), keys))
        require(not held, f"{held} keys on healthy shards cannot be read, though each was written alone")
