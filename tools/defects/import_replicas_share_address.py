"""An import misses a failover, and exits with 0 without later writes, if two replicas have one address in INFO.

A Redis has two replicas, which listen on the same port of different hosts (here 127.0.0.2 and 127.0.0.3). Both reach
the master from one source address, as they do through a NAT, a TLS tunnel or a service mesh's sidecar, so its INFO
lists `ip=127.0.0.1,port=P` twice. While `import --follow` runs, one is promoted with REPLICAOF NO ONE, and the game
trades there. The operator stops the writers and ends the import. It has seen two replicas and now sees one, but prints
"the cluster now has every key that Redis has" and exits with 0. Every trade since the failover is missing.

docs/operate/import.md: "the import waits until every replica that it has seen acknowledges something new from its
master", and "The import fails if such a replica has left". P181, N33, and item 2 of issue 49.

The cause: `Standing::replicas` (shell/cli/src/import/standing.rs) is a set of `ip:port`, and `await_replicas`
(source.rs) asks only that some replica still has each address. The one that stays answers for the one that has left.
Keeping the greatest count seen for each address would mend it.

The control gives the replicas different ports, and makes the same failover.
"""

import subprocess
import time

import redis

from old_redis import SERVER, Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

WALLETS = [f"wallet:{n}" for n in range(200)]
MASTER = PORT + 40
REPLICAS = [("127.0.0.2", PORT + 41), ("127.0.0.3", PORT + 41 + CONTROL)]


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
            time.sleep(2)
            code = follower.switch()
            stale = sum(it != b"150" for it in cluster.client().insist("MGET", *WALLETS))
            require(
                code == 1 or not stale,
                f"{stale} of {len(WALLETS)} wallets lack a write that Redis acknowledged after its failover, "
                f"but the import exited with {code} and said: {follower.last_line()}",
            )


judge(check)
