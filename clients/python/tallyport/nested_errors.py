"""Keeps an error within a reply as a value. redis-py would raise one that reads like a failed login or connection."""

from functools import cache
from typing import Any, cast

import redis


class NestedError(redis.ResponseError):
    """Stands for such an error, which is its `__cause__`."""


class Parsing:
    """A mixin for any of redis-py's parsers, which have no public base class."""

    @classmethod
    def parse_error(cls, line: str) -> redis.RedisError:
        error: redis.RedisError = cast(Any, super()).parse_error(line)
        if not isinstance(error, redis.ConnectionError):
            return error
        nested = NestedError(line)
        nested.__cause__ = error
        return nested

    def read_response(self, *arguments: object, **options: object) -> object:
        reply = cast(Any, super()).read_response(*arguments, **options)
        if isinstance(reply, NestedError):
            raise cast(redis.ConnectionError, reply.__cause__)
        return reply


class KeepingNestedErrors:
    """A mixin for any of redis-py's connection classes."""

    def set_parser(self, parser_class: type) -> None:
        cast(Any, super()).set_parser(mixed(Parsing, parser_class))


@cache
def mixed(mixin: type, base: type) -> type:
    return base if issubclass(base, mixin) else type(base.__name__, (mixin, base), {})
