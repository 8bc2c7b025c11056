"""One node's clocks leap by a day, and it restarts with the right time. Later all nodes are killed under load, and
stay down for ten seconds. The continuous backup is restored to a time in that outage. It must hold every trade that
was acknowledged before the outage, or be refused (docs/guarantees.md: no commit is left out of --until because one
node's wall clock is wrong).

A participant dates its part of a commit by how far the hybrid clock has gone since (Clock::wall_at). That clock is
a day ahead for good, so it stands still while the cluster is down, and an intent that is resolved after the outage
is dated after it. The restore ends before the first part with a late date. The control leaves the clock alone."""

import itertools
import signal
import subprocess
import time
from datetime import datetime, timezone
from threading import Timer

from rig import BINARY, CONTROL, PORT, Cluster, at_once, eventually, failed, judge, require
from wrong_clock import LeapCluster

CLIENTS = 24


def follow(cluster):
    line = [BINARY, "backup", "--follow", "--host", cluster.address(1), "--to", cluster.root / "b"]
    cluster.processes["backup"] = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def check():
    with LeapCluster(memory_mib=512) as cluster:
        cluster.set_clock(0 if CONTROL else 86400)
        time.sleep(2)
        cluster.stop(0)
        cluster.set_clock(0)
        cluster.start(0)
        cluster.settle()
        cluster.client(1).insist("HISTORY", "ENABLE", 86400)
        follow(cluster)
        cluster.processes["backup"].stdout.readline()
        cluster.stop("backup", how=signal.SIGINT)

        def trade(number):
            """Returns how many of its trades were acknowledged."""
            client = cluster.client(number % 3)
            adds = [word for tag in cluster.tags for word in ("ADD", f"{tag}{number}", 1)]
            return next(n for n in itertools.count() if failed(client("TXN", f"{number}-{n}", *adds)))

        Timer(2, cluster.stop, range(3)).start()
        acknowledged = at_once(trade, range(CLIENTS))
        time.sleep(5)
        until = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        time.sleep(5)
        cluster.start(0, 1, 2)
        eventually(30, cluster.stuck_shards, "restarting")
        follow(cluster)
        time.sleep(6)
        cluster.stop("backup", how=signal.SIGINT)
        cluster.shut_down()

        with Cluster(memory_mib=512, port=PORT + 20) as new:
            done = new.command("restore", "--from", cluster.root / "b", "--until", until)
            found = new.client().insist("MGET", *[f"{cluster.tags[0]}{number}" for number in range(CLIENTS)])
            missing = sum(max(0, count - int(got or 0)) for count, got in zip(acknowledged, found))
            require(
                done.returncode != 0 and not CONTROL or missing == 0,
                f"{missing} of {sum(acknowledged)} trades that were acknowledged before {until} are missing, "
                f"and restore said: {done.stdout.splitlines()[-1]}",
            )


judge(check)
