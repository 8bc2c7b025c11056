"""redis-py's ways of going over all keys of a cluster. ../README.md explains what it does."""

import os
import sys
from collections.abc import Callable
from typing import Any

from redis import RedisCluster, RedisError
from redis.cluster import ClusterNode
from redis.exceptions import RedisClusterException

addresses = (seed.split(":") for seed in sys.argv[1:])
seeds = [ClusterNode(host, int(port)) for host, port in addresses]  # type: ignore[no-untyped-call]
client = RedisCluster(startup_nodes=seeds, client_name=os.environ.get("CLIENT_NAME"), decode_responses=True)
WAYS: dict[str, Callable[[], Any]] = {
    "scan": lambda: list(client.scan_iter(count=20)),
    "keys": client.keys,
    "dbsize": lambda: [client.dbsize()],
}

for way in sys.stdin:
    try:
        print(*WAYS[way.strip()](), flush=True)
    except (RedisError, RedisClusterException) as error:
        print("error", error, flush=True)
