"""One of the two replicas of a Redis is promoted and takes trades, while `import --follow` reads their master."""

from __future__ import annotations

import subprocess
import time
from collections.abc import Callable

import redis

from old_redis import SERVER, Import, Redis, wait_for
from rig import PORT, Cluster, SetUpFailed, require

WALLETS = [f"wallet:{n}" for n in range(200)]
MASTER, REPLICA = PORT + 40, PORT + 41


def start_replica(cluster: Cluster, host: str, port: int) -> redis.Redis:
    folder = cluster.root / host
    folder.mkdir()
    line = [SERVER, "--bind", host, "--port", str(port), "--dir", folder, "--save", ""]
    line += ["--replicaof", "127.0.0.1", str(MASTER)]
    cluster.processes[host] = subprocess.Popen(line, stdout=subprocess.DEVNULL)
    return redis.Redis(host, port, protocol=2)


def import_across_promotion(other_port: int, afterwards: Callable[[Cluster, Redis], None]) -> None:
    """The replica that stays listens on `other_port`. The import is ended once `afterwards` has returned."""
    with Cluster(1, 2, 512) as cluster, Redis(MASTER, "repl-diskless-sync-delay 0") as master:
        master.client.pipeline([("SET", key, 100) for key in WALLETS])
        promoted = start_replica(cluster, "127.0.0.2", REPLICA)
        start_replica(cluster, "127.0.0.3", other_port)
        wait_for(30, lambda: master("WAIT", 2, 500) == 2, "both replicas to catch up")
        with Import(cluster, master.url(), "--follow") as follower:
            follower.wait_until_following()
            if follower.has_ended() or master.fact("connected_slaves") != "2":
                raise SetUpFailed(f"the import said: {follower.last_line()}")
            time.sleep(1)
            promoted.execute_command("REPLICAOF", "NO", "ONE")
            if {promoted.incrby(key, 50) for key in WALLETS} != {150}:
                raise SetUpFailed("the promoted replica refused a trade")
            afterwards(cluster, master)
            code = follower.switch()
            stale = sum(it != b"150" for it in cluster.client().insist("MGET", *WALLETS))
            require(
                code == 1 or not stale,
                f"{stale} of {len(WALLETS)} wallets lack a write that Redis acknowledged after its failover, "
                f"but the import exited with {code} and said: {follower.last_line()}",
            )
