"""A user has thirty key patterns of 64 bytes, and logs in on 4,000 connections. The node must stay
within its --memory. Each connection compiles the patterns for itself, at 32 bytes for each byte and
each right, and nothing counts them (core/redis/src/acl.rs:134)."""

from crowd import MEMORY_MIB, allow_many_files, require_within_memory
from rig import CONTROL, Cluster, judge


def check():
    allow_many_files()
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        patterns = [f"~{n:062}:*" for n in range(1 if CONTROL else 30)]
        cluster.client().insist("ACL", "SETUSER", "shop", "on", ">secret", "+@read", "+@write", *patterns)
        clients = [cluster.client() for _ in range(4000)]
        for client in clients:
            client.insist("AUTH", "shop", "secret")
        require_within_memory(cluster, "logins")


judge(check)
