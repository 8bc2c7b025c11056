"""A redis-py cluster client with its default settings fetches its map while one of three nodes is down. The node comes
back and leads shards again, so the client must use it again within 30 seconds. In the control no node is stopped.

Cause: the client fetches a map only after a failure, and a node serves any key, so it never sends MOVED."""

from __future__ import annotations

import signal

import redis

from listings import ClusterMode
from rig import CONTROL, eventually, judge
from standbys import set_up

AWAY = 2


def check() -> None:
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        port = cluster.mode_port(AWAY)

        def connect() -> redis.RedisCluster:
            return redis.RedisCluster("127.0.0.1", cluster.mode_port(0))

        def is_used(client: redis.RedisCluster) -> bool:
            for tag in cluster.tags:
                client.get(tag)
            return any(client.get_node_from_key(tag).port == port for tag in cluster.tags)

        if not CONTROL:
            cluster.stop(AWAY, how=signal.SIGTERM)
            set_up(30, lambda: is_used(connect()) and "it is still in the map", "after the node stopped")
        client = connect()
        if not CONTROL:
            cluster.start(AWAY)
        set_up(90, lambda: not is_used(connect()) and "a new client does not use it", "after the node returned")
        eventually(30, lambda: not is_used(client) and "the client does not use it", "the node is back in the map")


judge(check)
