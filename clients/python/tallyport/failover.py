"""Which node a request goes to."""

from __future__ import annotations

import threading
import time

# A node that has failed to answer is skipped for this many seconds, unless all the others have too.
SKIP_SECONDS = 5


class NodeSelector:
    """Chooses among nodes by their numbers, for all the threads of a client.

    First copies go to the preferred node. A request that is refused there tries the others by
    itself, since the fault usually lies with one of its shards. The preferred node changes only on
    evidence against that node: it did not answer, or it serves nobody while another node does.
    """

    def __init__(self):
        self.preferred = 0
        self._lock = threading.Lock()
        self._served_at: list[float] = []
        self._skip_until: list[float] = []

    def add(self) -> int:
        """Adds a node, and returns its number."""
        with self._lock:
            self._served_at.append(float("-inf"))
            self._skip_until.append(float("-inf"))
            return len(self._skip_until) - 1

    def has_just_failed(self, node: int) -> bool:
        return self._skip_until[node] > time.monotonic()

    def first(self, leader: int | None) -> int:
        """The node for a first copy: its slot's leader, unless that is unknown or has just failed."""
        return self.preferred if leader is None or self.has_just_failed(leader) else leader

    def after(self, node: int) -> int:
        """The node to try when this one has failed a request."""
        count, now = len(self._skip_until), time.monotonic()
        others = [(node + step) % count for step in range(1, count + 1)]
        return next((other for other in others if self._skip_until[other] <= now), others[0])

    def note_unreachable(self, node: int) -> None:
        with self._lock:
            self._skip_until[node] = time.monotonic() + SKIP_SECONDS
            if node == self.preferred:
                self.preferred = self.after(node)

    def note_served(self, node: int, first_failed_at: float | None) -> None:
        """Notes a success. `first_failed_at` is when the request first failed, if it ever did."""
        with self._lock:
            self._served_at[node] = time.monotonic()
            if first_failed_at is not None and self._served_at[self.preferred] < first_failed_at:
                self.preferred = node
