"""redis-py in cluster mode, with its default settings. ../README.md explains what it does."""

import itertools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
from redis.exceptions import RedisClusterException

callers, done = int(sys.argv[1]), threading.Event()
client = redis.RedisCluster.from_url(f"redis://{sys.argv[2]}", decode_responses=True)


def insist(*command):
    """Sends a command until its answer is final."""
    while True:
        try:
            return client.execute_command(*command)
        except redis.ResponseError as error:
            if not str(error).startswith(("UNAVAILABLE", "OVERLOADED", "UNKNOWN")):
                raise
        except (redis.ConnectionError, redis.TimeoutError, RedisClusterException):
            pass
        time.sleep(0.05)


def trade(caller):
    payer, payee = f"redis-py:{caller}:payer:{{p{caller}}}", f"redis-py:{caller}:payee:{{p{caller + 1}}}"
    for count in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
        ending, _ = insist("TXN", f"{{p{caller}}}redis-py:{count}", "ADD", payer, -1, "ADD", payee, 1)
        is_seen = insist("GET", payee) == str(count)
        with suppress(redis.RedisError, RedisClusterException):
            client.append(f"{payer}:log", f"{count},")
        sys.stdout.write(f"{caller} {ending if is_seen else 'misread'} -\n")
        sys.stdout.flush()
        time.sleep(0.01)


def refresh(seconds):
    """No node says that a map is stale, so only a client that refreshes it follows the leaders."""
    while not done.wait(seconds):
        with suppress(redis.RedisError, RedisClusterException):
            client.nodes_manager.initialize()


if "REFRESH_SECONDS" in os.environ:
    threading.Thread(target=refresh, args=[int(os.environ["REFRESH_SECONDS"])], daemon=True).start()
with ThreadPoolExecutor(callers) as pool:
    results = pool.map(trade, range(callers))
    sys.stdin.read()
    done.set()
    list(results)
