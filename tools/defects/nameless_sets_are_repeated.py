"""redis-py, told to give no name (as its releases before 5 gave none), sends 400 SETs of 7 KB over a slow link. Another client
replaces the first value, and the node is paused for three seconds. That newer value must stay.

Cause: `may_be_cut_short` (core/redis/src/session/repeats.rs) lets the node hang up, and
redis-py then resends the whole pipeline. The control leaves out the pause. BYTES sets the size of a value."""

import os
import signal
import threading
import time
import warnings

import redis

from rig import CONTROL, Cluster, SetUpFailed, judge, require

BYTES = int(os.environ.get("BYTES", 7000))
warnings.simplefilter("ignore")


class Slow(redis.Connection):
    """Sends 14,000 bytes each tenth of a second, as a slow link would."""

    def send_packed_command(self, command, check_health=True):
        whole = b"".join(command)
        for at in range(0, len(whole), 14_000):
            super().send_packed_command([whole[at : at + 14_000]], check_health)
            time.sleep(0.1)


def check():
    with Cluster(1, 2, 512) as cluster:
        cluster.settle()
        client, replaced = redis.Redis("127.0.0.1", cluster.port, lib_name=None, lib_version=None), []
        client.connection_pool.connection_class = Slow
        client.ping()
        pipeline = client.pipeline(transaction=False)
        for number in range(400):
            pipeline.set(f"save:{number}", "a" * BYTES)

        def meanwhile():
            replaced.append(cluster.client().insist("GETSET", "save:0", "newer"))
            if not CONTROL:
                cluster.processes[0].send_signal(signal.SIGSTOP)
                time.sleep(3)
                cluster.processes[0].send_signal(signal.SIGCONT)

        threading.Timer(2, meanwhile).start()
        pipeline.execute(raise_on_error=False)
        if not any(replaced):
            raise SetUpFailed("the first SET came too late")
        require(cluster.client().insist("GET", "save:0") == b"newer", "a SET ran twice, over a newer acknowledged value")


judge(check)
