"""Keeps a client's connections open while any thread is in the middle of a call."""

import threading
import weakref
from collections.abc import Iterator
from contextlib import contextmanager

import redis


class Calls:
    """The calls under way on the nodes of one client."""

    def __init__(self) -> None:
        self._nodes: weakref.WeakSet[redis.Redis] = weakref.WeakSet()
        # A signal's handler may close the client, on a thread that holds this.
        self._closing = threading.RLock()
        self._under_way: set[object] = set()
        self._is_close_due = False

    def add_node(self, node: redis.Redis) -> None:
        with self._closing:
            self._nodes.add(node)

    @contextmanager
    def counting(self) -> Iterator[None]:
        call = object()
        try:
            with self._closing:
                self._under_way.add(call)
            yield
        finally:
            self._under_way.discard(call)
            if self._is_close_due:
                self.close()

    def close(self) -> None:
        """Closes the connections now, or has the last call do it."""
        with self._closing:
            self._is_close_due = True
            if not self._under_way:
                self._is_close_due = False
                for node in list(self._nodes):
                    node.close()
