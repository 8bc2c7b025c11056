"""redis-py in cluster mode, with its default settings. ../README.md explains what it does."""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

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
        sys.stdout.write(f"{caller} {ending if is_seen else 'misread'} -\n")
        sys.stdout.flush()
        time.sleep(0.01)


with ThreadPoolExecutor(callers) as pool:
    results = pool.map(trade, range(callers))
    sys.stdin.read()
    done.set()
    list(results)
