"""A job with a time limit (a signal whose handler raises) has to open a connection. If the limit strikes after the socket
is made and before the first command of the handshake is sent, the connection goes to the pool without its login. Every later
call on it runs as `default`, so outside the rights, rate and priority of the user (or gets NOAUTH), in RESP2, and
without the check of the cluster ID. A little earlier, the next call raises AttributeError. The control raises nothing.

Promise: after an interruption the client is fit for the next call; rates and caps hold (clients.md, N70, security.md).
Cause: `guarded` (clients/python/tallyport/interruptions.py) disconnects only if `sends` has changed, also for `connect`.
Fix: an interrupted `connect` that began without a socket always disconnects."""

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
            client.close()
            client.redis.ping()

        began = time.monotonic()
        [job() for _ in range(100)]
        usual, struck, wrong = (time.monotonic() - began) / 100, 0, []
        while time.monotonic() < began + 20 and len(wrong) < 10:
            struck += limited(job, 1.2 * usual)
            try:
                seen = client.redis.acl_whoami()
            except AttributeError as error:
                seen = repr(error)
            if seen not in ("shop", b"shop"):
                wrong.append(seen)
                client.close()
        require(not wrong, f"after {struck} interrupted jobs, {len(wrong)} later calls of ACL WHOAMI gave {set(wrong)}")


judge(check)
