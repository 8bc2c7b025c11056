"""Which node leads each slot, as CLUSTER SLOTS last said. A stale map costs only a network hop."""

from __future__ import annotations

import bisect
import itertools
import random
import threading
import time

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot

REFRESH_SECONDS = 10
# After a failure, the map is fetched again this soon, or after the second time for each of its ranges.
MIN_REFRESH_SECONDS = 0.25
SECONDS_PER_RANGE = 0.001
# Among more leaders than this, a client keeps to those of a few random slots, its homes. If every
# client sent to every node, their packets would fill the network.
MAX_ROUTED_NODES = 48
HOMES = 4


class SlotMap:
    """One map for all the threads of a client. It knows nodes by their numbers."""

    def __init__(self):
        # The last slot of each range, in order, and the node that leads it.
        self.leaders: list[tuple[int, int]] = []
        self.is_stale = False
        self._homes = random.SystemRandom().sample(range(REDIS_CLUSTER_HASH_SLOTS), HOMES)
        self._lock = threading.Lock()
        self._asked_at = float("-inf")

    def leader(self, key: bytes) -> int | None:
        leaders = self.leaders
        return leaders[bisect.bisect_left(leaders, (key_slot(key),))][1] if leaders else None

    def adopt(self, leaders: list[tuple[int, int]]) -> None:
        if len({node for _, node in leaders}) > MAX_ROUTED_NODES:
            homes = [leaders[bisect.bisect_left(leaders, (slot,))][1] for slot in self._homes]
            leaders = [(last, home) for (last, _), home in zip(leaders, itertools.cycle(homes))]
        self.leaders = leaders

    def begin_refresh(self) -> bool:
        """Whether this caller is to fetch the map. The next refresh is timed from this one, even if it fails."""
        with self._lock:
            now = time.monotonic()
            least = MIN_REFRESH_SECONDS if self.is_stale else REFRESH_SECONDS
            if now - self._asked_at < max(least, SECONDS_PER_RANGE * len(self.leaders)):
                return False
            self._asked_at, self.is_stale = now, False
            return True
