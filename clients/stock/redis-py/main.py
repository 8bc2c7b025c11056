"""redis-py, with its default settings. ../README.md explains the lines."""

import sys

import redis


def flatten(reply):
    if isinstance(reply, list):
        return f"[{' '.join(map(flatten, reply))}]"
    return "nil" if reply is None else reply.decode() if isinstance(reply, bytes) else str(reply)


def run(client, how, rest):
    if how == "send":
        return client.execute_command(*rest.split())
    if how == "hash":
        return sorted(b"=".join(pair) for pair in client.hgetall(rest).items())
    batch = client.pipeline(transaction=how == "block")
    for command in rest.split("; "):
        batch.execute_command(*command.split())
    return batch.execute()


client = redis.Redis("127.0.0.1", int(sys.argv[1]))
for line in sys.argv[2:]:
    try:
        print(flatten(run(client, *line.split(" ", 1))))
    except redis.ResponseError as error:
        print("error", str(error).split()[0])
    except redis.ConnectionError:
        print("lost")
