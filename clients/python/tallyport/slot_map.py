"""Which node leads each slot, as CLUSTER SLOTS last said. A stale map costs only a network hop."""

from __future__ import annotations

import bisect
import threading
import time

from redis.crc import key_slot

REFRESH_SECONDS = 10
# After a failure, the map is fetched again this soon.
MIN_REFRESH_SECONDS = 0.25


class SlotMap:
    """One map for all the threads of a client. It knows nodes by their numbers."""

    def __init__(self):
        # The last slot of each range, in order, and the node that leads it.
        self.leaders: list[tuple[int, int]] = []
        self.is_stale = False
        self._lock = threading.Lock()
        self._asked_at = float("-inf")

    def leader(self, key: bytes) -> int | None:
        leaders = self.leaders
        return leaders[bisect.bisect_left(leaders, (key_slot(key),))][1] if leaders else None

    def begin_refresh(self) -> bool:
        """Whether this caller is to fetch the map. The next refresh is timed from this one, even if it fails."""
        with self._lock:
            now = time.monotonic()
            if now - self._asked_at < (MIN_REFRESH_SECONDS if self.is_stale else REFRESH_SECONDS):
                return False
            self._asked_at, self.is_stale = now, False
            return True
