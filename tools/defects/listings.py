"""A cluster with cluster-mode ports, and the ways in which a program can ask each of its masters for a count."""

import re
import uuid

from rig import CONTROL, Cluster, failed, require

KEYS = 100


class ClusterMode(Cluster):
    def flags(self, node):
        return super().flags(node) | {"--cluster-listen": f"127.0.0.1:{self.mode_port(node)}"}

    def mode_port(self, node):
        return self.port + 30 + node

    def store_keys(self):
        self.client().insist("MSET", *(word for number in range(KEYS) for word in (f"key{number}", 1)))

    def named(self, port, name):
        client = self.client(port - self.port)
        client.insist("CLIENT", "SETNAME", name)
        return client

    def masters(self, seed, name):
        ranges = self.named(self.mode_port(seed), name).insist("CLUSTER", "SLOTS")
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


WAYS = by_command, by_script, by_info, by_block_with_id


def miscount(way, masters):
    """Too few may be a refusal that passes. Too many is a wrong answer."""
    counted = sum(reply for reply in map(way, masters) if not failed(reply))
    require(counted <= KEYS, f"{way.__name__}, the masters counted {counted} keys of {KEYS}")
    return counted < KEYS and f"{way.__name__} finds {counted} keys"


def count_in_every_way(cluster, *greeting):
    """The masters of a map that was fetched without the name must count each key once, or say to take the name."""
    masters = cluster.masters(0, "audit")
    for master in masters:
        master.insist("CLIENT", *greeting)
    for way in WAYS:
        if miscount(way, masters):
            replies = [way(master) for master in masters]
            is_told = all(it == 0 if way is by_info else failed(it) and "all-keys" in it for it in replies)
            require(is_told, f"{way.__name__} after {greeting}, the masters said {replies}")
