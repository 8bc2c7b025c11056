"""A program fetches the map itself, and then asks every master for a count, through connections that take the name all-keys.
It must count each key once or be refused. The control asks one node.

Cause: those connections send the same bytes as those of clients that each have one master (core/redis/src/commands/listing_guard.rs)."""

from listings import ClusterMode, count_in_every_way
from rig import judge


def check() -> None:
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        cluster.store_keys()
        count_in_every_way(cluster, "SETNAME", "all-keys")


judge(check)
