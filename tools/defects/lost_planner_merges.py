"""D takes C's place. B and C are then put back to copies of their disks from before that, and are trusted. They delete
a user, acknowledge a key on every shard, and stop. A and D return, which are a majority of the map's group in the
history that was lost, and then B starts. The user must stay deleted, and no key may vanish in silence. But the lost
history's planner merged B's map into its own (journal/bugs/recovery/lost-planner-merges.md). The control leaves D out."""

import time

import lost_map_replaced
from lost_map_replaced import A, B, C, copy_two_disks, trust_the_copies
from rig import CONTROL, Cluster, eventually, failed, judge, require

lost_map_replaced.CONTROL = False
D = 3


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        copy_two_disks(cluster)
        cluster.start(D)
        eventually(20, lambda: len(cluster.status()["nodes"]) < 4 and "D has not joined", "growing")
        done = cluster.command("decommission", cluster.address(C))
        require(done.returncode == 0, f"decommission says {done.stdout.strip()[-200:]!r}")
        trust_the_copies(cluster)
        cluster.client(B).insist("ACL", "DELUSER", "leaver")
        for tag in cluster.tags:
            cluster.client(B).insist("SET", tag + "after", 1)
        time.sleep(1)
        cluster.stop(B, C)
        cluster.start(*[A] if CONTROL else [A, D])
        time.sleep(4)
        cluster.start(B)

        def watch():
            for _ in range(20):
                time.sleep(0.5)
                is_back = not failed(cluster.client(B)("AUTH", "leaver", "s3cret"))
                require(not is_back, "a user who was deleted after the trust logs in on the node that deleted them")

        watch()
        cluster.start(C)
        watch()

        # Both histories have a majority, so either may win a shard. The loser must say what it keeps.
        for shard, tag in enumerate(cluster.tags):
            is_kept = f"WRITES ARE MISSING from shard {shard}:" in cluster.log(B)
            is_gone = cluster.client(B)("GET", tag + "after") is None
            require(is_kept or not is_gone, f"the key of shard {shard} is gone, and B does not say DIVERGED")


judge(check)
