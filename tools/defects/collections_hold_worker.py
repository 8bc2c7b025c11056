"""An application has loaded 60 scripts of 60 KB, which are never run. Then 1,000 clients each send, at once, one read-only script
with no key that makes a string of 600 KB. A thread may spend only 60 ms of uncounted time on scripts without a pause
(docs/reference/scripts.md), and load alone gets only OVERLOADED (P36). Instead the worker answers no PING while it uses seconds of CPU.
The control loads no other scripts.

Cause: `run` in core/lua/src/interpreter.rs notes a run's overrun before `with_interpreter` collects the garbage. A collection follows
each 512 KiB and goes through all compiled scripts, and nothing counts its time."""

import itertools
import os
import resource
import string
import time

from rig import CONTROL, Cluster, judge, require

NAMES = map("".join, itertools.product(string.ascii_uppercase, *[string.ascii_letters] * 3))
SCRIPT = "return #string.rep(math.random(1e9, 2e9), 60000)"
CLIENTS = 1000


def cpu_seconds(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with Cluster(size=1, shards=2) as cluster:
        client, node = cluster.client(timeout=60), cluster.processes[0]
        for _ in range(0 if CONTROL else 60):
            lines = ("t=t." + ".".join(itertools.islice(NAMES, 50)) for _ in range(240))
            client.insist("SCRIPT", "LOAD", "local t " + " ".join(lines))
        sha = client.insist("SCRIPT", "LOAD", SCRIPT)
        crowd = [cluster.client(timeout=60) for _ in range(CLIENTS)]
        for each in crowd:
            each("PING")
        for each in crowd:
            each.send([("EVALSHA_RO", sha, 0)])
        waits = []
        while len(waits) < 20 and node.poll() is None:
            began, used = time.monotonic(), cpu_seconds(node)
            client("PING")
            waits.append((cpu_seconds(node) - used, time.monotonic() - began))
            time.sleep(0.05)
        used, took = max(waits)
        why = [line[-90:] for line in cluster.log(0).splitlines() if "ERROR" in line][:1]
        ending = f"; the node ended {why}" if node.poll() is not None else ""
        require(used < 3 and not ending, f"a PING waited {took:.1f} s, in which the node used {used:.1f} s of CPU{ending}")


judge(check)
