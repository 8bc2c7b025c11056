"""Keeps an error within a reply as a value. redis-py would raise one that reads like a failed login or connection."""

from functools import cache

import redis


class NestedError(redis.ResponseError):
    """Stands for such an error, which is its `__cause__`."""


class Parsing:
    @classmethod
    def parse_error(cls, line: str) -> redis.RedisError:
        error = super().parse_error(line)
        if not isinstance(error, redis.ConnectionError):
            return error
        nested = NestedError(line)
        nested.__cause__ = error
        return nested

    def read_response(self, *arguments: object, **options: object) -> object:
        reply = super().read_response(*arguments, **options)
        if isinstance(reply, NestedError):
            raise reply.__cause__
        return reply


class KeepingNestedErrors:
    """A mixin for any of redis-py's connection classes."""

    def set_parser(self, parser_class: type) -> None:
        super().set_parser(mixed(Parsing, parser_class))


@cache
def mixed(mixin: type, base: type) -> type:
    return base if issubclass(base, mixin) else type(base.__name__, (mixin, base), {})
