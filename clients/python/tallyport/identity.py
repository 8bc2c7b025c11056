"""Keeps a client with one cluster, though another may come to answer at one of its addresses."""

import re
import threading

import redis


class ClusterIdentity:
    """The cluster is that of the first node to answer."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._id: bytes | None = None

    def check(self, address: str, info: bytes) -> None:
        """Raises unless this reply to INFO is from a member."""
        found = re.search(rb"(?m)^cluster_id:(\w+)", info)
        if not found:
            raise redis.ConnectionError(f"{address} is in no cluster")
        with self._lock:
            self._id = self._id or found[1]
        if found[1] != self._id:
            raise redis.ConnectionError(f"another cluster, or a copy of this one, answers at {address}")
