"""A program fetches the map itself, and then asks every master for a count, through connections that name the library
redis-py. It must count each key once or be refused. The control asks one node.

Cause: those connections were taken for those of a client that has one master (core/redis/src/commands/listing_guard.rs)."""

from listings import ClusterMode, count_in_every_way
from rig import judge


def check():
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        cluster.store_keys()
        count_in_every_way(cluster, "SETINFO", "LIB-NAME", "redis-py")


judge(check)
