"""A redis-py client whose pooled connections stay fit for whichever thread gets them next."""

import redis

# These change a connection for good. A pipeline holds its connection until its block has ended,
# so it may send the others.
LASTING = {"ASYNC", "AUTH", "CLIENT", "HELLO", "QUIT", "RESET", "SNAPSHOT"}
OF_BLOCKS = {"DISCARD", "EXEC", "MULTI", "TXID", "UNWATCH", "WATCH"}


def refuse(names: set[str], name: str | bytes) -> None:
    # redis-py takes "SNAPSHOT BEGIN" for two words.
    words = (name.decode(errors="replace") if isinstance(name, bytes) else str(name)).upper().split()
    if words and words[0] in names:
        raise ValueError(f"{words[0]} needs a connection of its own")


class SharedPipeline(redis.client.Pipeline):
    def execute_command(self, *command, **options):
        refuse(LASTING, command[0])
        return super().execute_command(*command, **options)


class SharedRedis(redis.Redis):
    def execute_command(self, *command, **options):
        refuse(LASTING | OF_BLOCKS, command[0])
        return super().execute_command(*command, **options)

    def pipeline(self, transaction=True, shard_hint=None) -> SharedPipeline:
        return SharedPipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)
