"""A cluster-mode client that asks every master, as go-redis does in ForEachMaster, must count each key once if it is
named all-keys, whichever node gave it its map. Without that name it must do so or be told to take the name.
No name, library, script, ID or INFO may get it a second count. The control asks one node."""

import re
import uuid
from functools import partial

from rig import CONTROL, Cluster, eventually, failed, judge, require, transient

KEYS = 100


class ClusterMode(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.port + 30 + node}"}

    def named(self, port, name):
        client = self.client(port - self.port)
        client.insist("CLIENT", "SETNAME", name)
        return client

    def masters(self, seed, name):
        ranges = self.named(self.port + 30 + seed, name).insist("CLUSTER", "SLOTS")
        ports = sorted({master[1] for _, _, master, *_ in ranges})
        return [self.named(port, name) for port in ports[: 1 if CONTROL else None]]


def by_command(master):
    return master("DBSIZE")


def by_script(master):
    return master("EVAL", "return redis.call('DBSIZE')", 1, "key0")


def by_info(master):
    return sum(map(int, re.findall(rb"db0:keys=(\d+)", master.insist("INFO", "keyspace"))))


def by_block_with_id(master):
    reply = master.pipeline([("MULTI",), ("TXID", uuid.uuid4().hex), ("DBSIZE",), ("EXEC",)])[-1]
    return reply if failed(reply) else reply[-1]


def miscount(way, masters):
    """Too few may be a refusal that passes. Too many is a wrong answer."""
    counted = sum(reply for reply in map(way, masters) if not failed(reply))
    require(counted <= KEYS, f"{way.__name__}, the masters counted {counted} keys of {KEYS}")
    return counted < KEYS and f"{way.__name__} finds {counted} keys"


def check():
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        cluster.client().insist("MSET", *(word for number in range(KEYS) for word in (f"key{number}", 1)))
        for seed in range(3):
            lowest, *others = cluster.masters(seed, "audit")
            replies = [lowest.insist("DBSIZE"), *(master("DBSIZE") for master in others)]
            counted = sum(reply for reply in replies if not failed(reply))
            require(counted == KEYS, f"the masters counted {counted} keys of {KEYS}")
            require(all("all-keys" in it or transient(it) for it in replies[1:]), f"the masters said {replies}")

            counted = sum(master.insist("DBSIZE") for master in cluster.masters(seed, "all-keys"))
            require(counted == KEYS, f"a client named all-keys counted {counted} keys of {KEYS}")

        masters = cluster.masters(0, "audit")
        for greeting in ("SETNAME", "audit"), ("SETINFO", "LIB-NAME", "redis-py"), ("SETNAME", "all-keys"):
            for master in masters:
                master.insist("CLIENT", *greeting)
            for way in by_command, by_script, by_info, by_block_with_id:
                eventually(20, partial(miscount, way, masters), f"counting after {greeting}")


judge(check)
