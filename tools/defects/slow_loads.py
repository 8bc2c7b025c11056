"""A long pipeline of slow scripts for a healthy shard, behind a command for one that is lost."""

from __future__ import annotations

import collections
import itertools
import threading
import time

from rig import Client, Cluster, encode, failed, require


def slow_script(tag: str, turns: int = 6000) -> tuple[object, ...]:
    return "EVAL", f"for i = 1, {turns} do end return redis.call('INCR', KEYS[1])", 1, tag + "n"


def lose_far_shard(cluster: Cluster) -> tuple[str, str]:
    """Kills the majority of a shard that node 0 does not hold. Returns its hash tag, and that of a healthy one."""
    cluster.settle()
    holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}

    def lost_with(pair: tuple[int, ...]) -> list[str]:
        return [tag for tag, nodes in holders.items() if set(pair) <= nodes]

    lost = next(tag for tag, nodes in holders.items() if 0 not in nodes)
    pair = min(itertools.combinations(holders[lost], 2), key=lambda it: len(lost_with(it)))
    healthy = next(tag for tag in cluster.tags if tag not in lost_with(pair))
    cluster.stop(*pair)
    return lost, healthy


def timed_replies(client: Client, commands: list[tuple[object, ...]]) -> list[tuple[object, float]]:
    """Sends one pipeline while it reads. Returns each reply, with the seconds from the start."""
    sender = threading.Thread(target=client.socket.sendall, args=(b"".join(map(encode, commands)),))
    began = time.monotonic()
    sender.start()
    replies = [(client.receive(), time.monotonic() - began) for _ in commands]
    sender.join()
    return replies


def require_served(replies: list[tuple[object, float]]) -> None:
    refused = collections.Counter(str(reply).split()[0] for reply, _ in replies if failed(reply))
    require(not refused, f"of {len(replies):,} commands for a healthy shard, these were refused: {dict(refused)}")
