"""When a request may be sent again: exponential back-off with jitter, and a retry budget."""

from __future__ import annotations

import random
import threading
import time
from collections.abc import Iterator

BACKOFF_MIN, BACKOFF_MAX = 0.005, 0.5
TOKENS_MAX, TOKENS_PER_SECOND, TOKENS_PER_ANSWER = 100, 10, 0.2


def pauses() -> Iterator[float]:
    """Each pause is random, so that callers who failed together do not come back together."""
    backoff = BACKOFF_MIN
    while True:
        yield random.uniform(backoff / 2, backoff)
        backoff = min(BACKOFF_MAX, backoff * 2)


class RetryBudget:
    """A token bucket that limits the resends of all the threads and clients that share it.

    A resend takes a token, and waits if there is none. A first copy never waits. After a burst of
    100, resends that come to nothing are held to 10 a second, plus one for every five final answers.
    """

    def __init__(self):
        self._lock = threading.Lock()
        self._tokens, self._filled_at = TOKENS_MAX, time.monotonic()

    def withdraw(self) -> bool:
        """Takes a token for one resend, if there is one."""
        with self._lock:
            now = time.monotonic()
            self._add((now - self._filled_at) * TOKENS_PER_SECOND)
            self._filled_at = now
            granted = self._tokens >= 1
            self._tokens -= granted
            return granted

    def deposit(self, was_resent: bool) -> None:
        """Notes a final answer. A resend that got one has its token back, so when a cluster
        recovers, each caller that gets through lets the next one go."""
        with self._lock:
            self._add(TOKENS_PER_ANSWER + was_resent)

    def _add(self, tokens: float) -> None:
        self._tokens = min(TOKENS_MAX, self._tokens + tokens)
