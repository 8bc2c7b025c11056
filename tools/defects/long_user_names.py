"""400 connections keep sending AUTH with a user name of a megabyte. That takes no rights. The node must
stay within its --memory. A session keeps the name while its password waits to be hashed, at three
bytes for each that is not text, and nothing counts it (core/redis/src/commands/connection.rs:122)."""

from crowd import MEMORY_MIB, repeat, require_within_memory
from rig import CONTROL, Cluster, judge


def check():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        repeat(cluster, 400, [("AUTH", b"\xff" * (100 if CONTROL else 1_000_000), "password")])
        require_within_memory(cluster, "logins")


judge(check)
