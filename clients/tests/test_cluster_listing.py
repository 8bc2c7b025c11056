"""A stock cluster client that goes over all keys finds each exactly once, or gets an error."""

import os
import signal
import subprocess
import sys

import redis

from rig import BUILT, Cluster, eventually

PROGRAMS = {
    "redis-py": [sys.executable, f"{BUILT}/redis-py/listing.py"],
    "ioredis": ["node", f"{BUILT}/ioredis/listing.js"],
    "node-redis": ["env", f"NODE_PATH={BUILT}/typescript/node_modules", "node", f"{BUILT}/node-redis/listing.js"],
    "go-redis": [f"{BUILT}/go-redis/listing/main"],
    "jedis": ["java", "-cp", f"{BUILT}/jedis:{BUILT}/jedis/lib/*", "Listing"],
    "lettuce": ["java", "-cp", f"{BUILT}/lettuce:{BUILT}/lettuce/lib/*", "Listing"],
}
KEYS = sorted(f"wallet:{number}" for number in range(200))
RIGHT = {"scan": KEYS, "keys": KEYS, "dbsize": [str(len(KEYS))]}


class Lister:
    def __init__(self, cluster, program, name):
        self.label = f"{program} named {name}"
        self.may_be_refused = not name
        env = os.environ | ({"CLIENT_NAME": name} if name else {})
        command = PROGRAMS[program] + cluster.cluster_mode_hosts
        self.process = cluster.start(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def is_answered(self, way):
        """Fails on any wrong answer. An error is final only if it tells a client without the name what to do."""
        print(way, file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        if line.startswith("error"):
            print(self.label, way, line[:200].strip())
            return self.may_be_refused and "connect with the client name all-keys" in line
        assert sorted(line.split()) == RIGHT[way], f"{way} by {self.label}"
        return True


def start_listers(cluster, names):
    return [Lister(cluster, program, name) for program in PROGRAMS for name in names]


def check(listers):
    for lister in listers:
        for way in RIGHT:
            eventually(lambda lister=lister, way=way: lister.is_answered(way))


def test_no_client_counts_a_key_twice_among_five_masters():
    with Cluster(nodes=5) as cluster:
        cluster.redis.mset(dict.fromkeys(KEYS, 100))
        with redis.Redis.from_url(f"redis://{cluster.cluster_mode_hosts[0]}") as node:
            eventually(lambda: len({leader[1] for _, _, leader, *_ in node.execute_command("CLUSTER", "SLOTS")}) == 5)
        check(start_listers(cluster, [None, "all-keys"]))


def test_maps_from_before_during_and_after_restarts_find_each_key_once():
    with Cluster(shards=6) as cluster:
        cluster.redis.mset(dict.fromkeys(KEYS, 100))
        listers = start_listers(cluster, [None, "audit-all-keys"])
        check(listers)
        cluster.kill(0)
        during = start_listers(cluster, ["all-keys"])
        check(during)
        cluster.restart(0)
        for node in 1, 2:
            eventually(cluster.is_healthy)
            os.kill(cluster.pids[node], signal.SIGTERM)
            cluster.restart(node)
        check(listers + during)
