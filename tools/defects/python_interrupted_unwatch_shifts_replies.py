"""A job with a time limit (a signal whose handler raises) does WATCH, reads, finds nothing to do and leaves its
`with client.redis.pipeline()`. If the limit strikes while the pipeline sends its closing UNWATCH, the next call on that
client is given the reply to UNWATCH, and the one after it is given the reply of that call. The control raises nothing.

Promise: the Python package never gives a call the reply of another (P58, clients.md).
Cause: redis-py sends UNWATCH in `Pipeline.reset` outside `retry.call_with_retry`, which is all that interruptions.py
guards. A second `reset` (from `__del__`) sends UNWATCH again, reads one reply, and puts the connection back with one owed.
Fix: guard `super().reset()` in `SharedPipeline.reset`, or count the replies owed and drop such a connection on release."""

import random
import signal
import sys
import time
from pathlib import Path

import rig
from rig import CONTROL, Cluster, judge, require

sys.path.append(str(Path(rig.__file__).parents[2] / "clients/python"))
from tallyport import Client

is_limited = False


class TimeLimit(Exception):
    pass


def strike(*_):
    if is_limited and not CONTROL:
        raise TimeLimit


def limited(job, seconds):
    """Says whether the limit struck."""
    global is_limited
    try:
        try:
            is_limited = True
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, seconds))
            job()
        finally:
            is_limited = False
    except TimeLimit:
        return True
    except Exception:
        return True
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
    return False


def check():
    signal.signal(signal.SIGALRM, strike)
    with Cluster(memory_mib=256) as cluster:
        cluster.client().insist("SET", "name", "bob")
        cluster.client().insist("ACL", "SETUSER", "shop", "on", ">secret", "~*", "+@read", "+@write")
        time.sleep(1)
        client = Client([cluster.address(0)], username="shop", password="secret")

        def job():
            with client.redis.pipeline() as pipeline:
                pipeline.watch("stock")
                pipeline.get("stock")

        began = time.monotonic()
        [job() for _ in range(100)]
        usual, struck, wrong = (time.monotonic() - began) / 100, 0, []
        while time.monotonic() < began + 20 and len(wrong) < 10:
            struck += limited(job, 1.2 * usual)
            try:
                seen = client.redis.get("name")
            except AttributeError as error:
                seen = repr(error)
            if seen not in (b"bob",):
                wrong.append(seen)
                client.close()
        require(not wrong, f"after {struck} interrupted jobs, {len(wrong)} later calls of GET name gave {set(wrong)}")


judge(check)
