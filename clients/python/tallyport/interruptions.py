"""Drops a connection whose exchange was cut short by an exception that is not redis-py's own.

A signal's handler can raise one between a send and its read, as a job's time limit does. redis-py would then keep the
connection, and give its next caller the reply that is still owed.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, cast

import redis


def guarded(connection: Any, exchange: Callable[..., object], *arguments: object, **options: object) -> object:
    sends = connection.sends
    try:
        return exchange(*arguments, **options)
    except redis.RedisError:
        raise
    except BaseException:
        # A subscriber that was only listening is owed no reply, and would lose messages.
        if connection.sends != sends:
            connection.disconnect()
        raise


class GuardedRetry:
    """Stands for a connection's policy of retries, through which redis-py runs every command and pipeline."""

    def __init__(self, connection: object, retry: Any) -> None:
        self._retry = retry
        self.call_with_retry = partial(guarded, connection, retry.call_with_retry)

    def __getattr__(self, name: str) -> object:
        return getattr(self._retry, name)


class DroppedIfInterrupted:
    """A mixin for any of redis-py's connection classes."""

    sends = 0

    def send_packed_command(self, *arguments: object, **options: object) -> None:
        self.sends += 1
        cast(Any, super()).send_packed_command(*arguments, **options)

    @property
    def retry(self) -> GuardedRetry:
        return GuardedRetry(self, self._unguarded_retry)

    @retry.setter
    def retry(self, retry: object) -> None:
        self._unguarded_retry = retry

    def connect(self) -> None:
        try:
            cast(Any, super()).connect()
        except BaseException:
            # It may have a socket, and not yet have logged in.
            cast(Any, self).disconnect()
            raise
