"""As python_close_breaks_redis_calls.py, but each thread calls through `client.redis.client()`. `Client.close` still closes the sockets
under those calls, which raise ValueError or AttributeError although they have taken effect. In the control nobody closes it.

Promise: `Client.close`'s own, "If calls are under way, they go on".
Cause: `SharedRedis.__init__` (clients/python/tallyport/shared.py) gives such a client a fresh `Calls`, although it shares the pool."""

import sys
import threading
import time
from pathlib import Path

import rig
from rig import CONTROL, Cluster, judge, require

sys.path.append(str(Path(rig.__file__).parents[2] / "clients/python"))
from tallyport import Client


def check():
    with Cluster(memory_mib=256) as cluster:
        odd, answered = [], []

        def count(client, stop):
            own = client.redis.client()
            while not stop.is_set():
                try:
                    answered.append(own.incr("n"))
                except (ValueError, AttributeError) as error:
                    odd.append(repr(error))
                except Exception:
                    answered.append(None)

        for _ in range(20):
            client, stop = Client([cluster.address(0)]), threading.Event()
            threads = [threading.Thread(target=count, args=(client, stop)) for _ in range(8)]
            [it.start() for it in threads]
            time.sleep(0.1)
            stop.set()
            CONTROL or client.close()
            [it.join() for it in threads]
        require(
            not odd,
            f"{len(odd)} calls raised {set(odd)}; at least {int(cluster.client()('GET', 'n')) - len(answered)} took effect",
        )


judge(check)
