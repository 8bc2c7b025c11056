"""As import_replicas_share_address, but the operator makes up for the promoted replica: a new one joins the old master from
behind the same address. The import has seen two replicas, then one for five seconds, and then two. It exits with 0 without the
writes that the promoted one took. The control starts no new replica.

Promise (docs/operate/import.md): "The import fails if such a replica has left". P181, N33.

Cause: `await_replicas` (shell/cli/src/import/source.rs) compares counts only at the end, and a fall is not remembered."""

import subprocess
import time

import redis

from old_redis import SERVER, Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

WALLETS = [f"wallet:{n}" for n in range(200)]
MASTER = PORT + 40
REPLICAS = [("127.0.0.2", PORT + 41), ("127.0.0.3", PORT + 41)]


def start_replica(cluster, host, port):
    folder = cluster.root / host
    folder.mkdir()
    line = [SERVER, "--bind", host, "--port", str(port), "--dir", folder, "--save", ""]
    line += ["--replicaof", "127.0.0.1", str(MASTER)]
    cluster.processes[host] = subprocess.Popen(line, stdout=subprocess.DEVNULL)
    return redis.Redis(host, port, protocol=2)


def check():
    with Cluster(1, 2, 512) as cluster, Redis(MASTER, "repl-diskless-sync-delay 0") as master:
        master.client.pipeline([("SET", key, 100) for key in WALLETS])
        promoted, _ = [start_replica(cluster, *address) for address in REPLICAS]
        wait_for(30, lambda: master("WAIT", 2, 500) == 2, "both replicas to catch up")
        with Import(cluster, master.url(), "--follow") as follower:
            follower.wait_until_following()
            if follower.has_ended() or master.fact("connected_slaves") != "2":
                raise SetUpFailed(f"the import said: {follower.last_line()}")
            time.sleep(1)
            promoted.execute_command("REPLICAOF", "NO", "ONE")
            if {promoted.incrby(key, 50) for key in WALLETS} != {150}:
                raise SetUpFailed("the promoted replica refused a trade")
            time.sleep(5)
            if not CONTROL:
                start_replica(cluster, "127.0.0.4", PORT + 41)
                wait_for(30, lambda: master("WAIT", 2, 500) == 2, "the new replica to catch up")
            code = follower.switch()
            stale = sum(it != b"150" for it in cluster.client().insist("MGET", *WALLETS))
            require(
                code == 1 or not stale,
                f"{stale} of {len(WALLETS)} wallets lack a write that Redis acknowledged after its failover, "
                f"but the import exited with {code} and said: {follower.last_line()}",
            )


judge(check)
