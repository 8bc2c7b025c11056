"""A redis-py client whose pooled connections stay fit for whichever thread gets them next."""

import sys

import redis

from .calls import Calls
from .interruptions import DroppedIfInterrupted
from .nested_errors import KeepingNestedErrors, mixed

# These change a connection for good. A pipeline holds its connection until its block has ended,
# so it may send the others.
LASTING = {"ASYNC", "AUTH", "CLIENT", "HELLO", "QUIT", "RESET", "SNAPSHOT"}
# These do not get one reply each, so a later caller could be given the wrong one.
LASTING |= {kind + verb for kind in ("", "P", "S") for verb in ("SUBSCRIBE", "UNSUBSCRIBE")}
OF_BLOCKS = {"DISCARD", "EXEC", "MULTI", "TXID", "UNWATCH", "WATCH"}
LOST_WATCH = "the connection that held the WATCH was lost, so the block was not sent"


def first_word(name: str | bytes) -> str:
    # redis-py takes "SNAPSHOT BEGIN" for two words.
    words = (name.decode(errors="replace") if isinstance(name, bytes) else str(name)).upper().split()
    return words[0] if words else ""


def refuse(names: set[str], name: str | bytes) -> None:
    if first_word(name) in names:
        raise ValueError(f"{first_word(name)} needs a connection of its own")


class SharedPipeline(redis.client.Pipeline):
    # redis-py ends only the blocks that it began itself, so it could put back a connection in mid-block.
    _may_leave_block_open = False
    # redis-py can drop a connection and still believe that it watches. It would send the block on a new one.
    _has_lost_watch = False
    # redis-py can also believe it after an EXEC that was sent by hand. A WatchError would have that block run again.
    _has_sent_exec = False

    def __init__(self, calls: Calls, *arguments):
        self._calls = calls
        super().__init__(*arguments)

    def _admit(self, name):
        refuse(LASTING, name)
        self._may_leave_block_open |= first_word(name) in ("MULTI", "WATCH")

    def _refuse_to_reconnect(self, _):
        """A connection can also be dropped between two commands, as when its client is closed."""
        if self.watching and not self._has_lost_watch:
            raise redis.ConnectionError(LOST_WATCH)

    def immediate_execute_command(self, *command, **options):
        if first_word(command[0]) == "EXEC":
            self._has_sent_exec = True
            return self._commit(super().immediate_execute_command, *command, **options)
        was_open, was_watching, had_sent_exec = self._may_leave_block_open, self.watching, self._has_sent_exec
        self._admit(command[0])
        try:
            with self._calls.counting():
                reply = super().immediate_execute_command(*command, **options)
        except BaseException as error:
            self._has_lost_watch |= was_watching and not isinstance(error, (redis.ResponseError, redis.DataError))
            if had_sent_exec and isinstance(error, redis.WatchError):
                raise error.__context__ from None
            raise
        # redis-py ends only a WATCH that has succeeded, but one that has failed dooms the next block.
        if command[0] == "WATCH":
            self._may_leave_block_open = was_open
            # A caller that was told of the loss by a WatchError begins again with a WATCH, and with nothing queued.
            self._has_lost_watch &= was_watching or bool(self.command_stack)
            self._has_sent_exec = False
            self.connection.register_connect_callback(self._refuse_to_reconnect)
        return reply

    def pipeline_execute_command(self, *command, **options):
        self._admit(command[0])
        return super().pipeline_execute_command(*command, **options)

    def pipeline(self, transaction=True, shard_hint=None):
        return SharedPipeline(self._calls, self.connection_pool, self.response_callbacks, transaction, shard_hint)

    def execute(self, raise_on_error=True):
        return self._commit(super().execute, raise_on_error)

    def _commit(self, send, *arguments, **options):
        if self._has_lost_watch:
            self.reset()
            # After a WatchError, a caller whose read always fails would try again for ever.
            raise redis.ConnectionError(LOST_WATCH)
        handled = sys.exc_info()[1]
        try:
            with self._calls.counting():
                return send(*arguments, **options)
        except redis.WatchError as error:
            # redis-py also says this of a lost reply, although the block may have committed.
            if error.__context__ is not handled:
                raise error.__context__ from None
            raise

    def reset(self):
        if (self._may_leave_block_open or self._has_lost_watch) and self.connection:
            self.connection.disconnect()
            self.watching = False
        self._may_leave_block_open = self._has_lost_watch = self._has_sent_exec = False
        # Once the connection is back in the pool, its callbacks belong to another thread.
        if self.connection:
            self.connection.deregister_connect_callback(self._refuse_to_reconnect)
        try:
            super().reset()
        except BaseException:
            # The reply to its UNWATCH may still be owed.
            if self.connection:
                self.connection.disconnect()
                self.watching = False
            raise


class SharedRedis(redis.Redis):
    def __init__(self, *arguments, calls: Calls | None = None, **options):
        # redis-py builds further clients of this class itself, as `client()` does.
        self._calls = calls or Calls()
        super().__init__(*arguments, **options)
        self._calls.add_node(self)

    @property
    def connection_pool(self) -> redis.ConnectionPool:
        return self._pool

    # redis-py's constructor may take a connection as soon as it has set its pool.
    @connection_pool.setter
    def connection_pool(self, pool: redis.ConnectionPool) -> None:
        pool.connection_class = mixed(DroppedIfInterrupted, mixed(KeepingNestedErrors, pool.connection_class))
        self._pool = pool

    def execute_command(self, *command, **options):
        refuse(LASTING | OF_BLOCKS, command[0])
        with self._calls.counting():
            return super().execute_command(*command, **options)

    def pipeline(self, transaction=True, shard_hint=None) -> SharedPipeline:
        return SharedPipeline(self._calls, self.connection_pool, self.response_callbacks, transaction, shard_hint)
