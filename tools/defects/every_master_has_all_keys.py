"""A cluster-mode client that asks every master, as go-redis does in ForEachMaster, must count each key once if it is
named all-keys, whichever node gave it its map. Without that name it must be told to take the name.
No script, ID or INFO may get it a second count. The control asks one node."""

from functools import partial

from listings import KEYS, WAYS, ClusterMode, count_in_every_way, miscount
from rig import eventually, failed, judge, require


def check():
    with ClusterMode(memory_mib=256) as cluster:
        cluster.settle()
        cluster.store_keys()
        for seed in range(3):
            replies = [master("DBSIZE") for master in cluster.masters(seed, "audit")]
            require(all(failed(it) and "all-keys" in it for it in replies), f"the masters said {replies}")

            counted = sum(master.insist("DBSIZE") for master in cluster.masters(seed, "all-keys"))
            require(counted == KEYS, f"a client named all-keys counted {counted} keys of {KEYS}")
            for way in WAYS:
                eventually(20, partial(miscount, way, cluster.masters(seed, "all-keys")), "counting as all-keys")

        count_in_every_way(cluster, "SETNAME", "audit")


judge(check)
