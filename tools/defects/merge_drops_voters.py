"""The cluster grows from three nodes to five, and replicas move. B and C are then put back to copies of their disks
from before that, and are trusted while the others are down. They acknowledge a key on every shard, and the other nodes
return with the map that was lost. Those keys must still be served. But the merge gave each shard the lost map's
replicas, so B and C deleted theirs, though the shard had gone on from those (journal/bugs/recovery/merge-drops-voters.md).
The control adds no nodes."""

import time

import lost_map_replaced
from lost_map_replaced import B, C, copy_two_disks, trust_the_copies
from rig import CONTROL, Cluster, at_once, brief, eventually, judge, require

lost_map_replaced.CONTROL = False


def check(machines=Cluster, before_growing=lambda cluster: None):
    with machines(shards=12, memory_mib=256) as cluster:
        copy_two_disks(cluster)
        before_growing(cluster)
        others = [0] if CONTROL else [0, 3, 4]
        cluster.start(*others[1:])

        def unmoved():
            holders = [node for tag in cluster.tags for node in cluster.locate(tag)[2]]
            return any(holders.count(node) < 6 for node in others) and "replicas have yet to move"

        eventually(90, unmoved, "with five nodes")
        cluster.settle()
        trust_the_copies(cluster)
        for tag in cluster.tags:
            cluster.client(B).insist("SET", tag + "after", 1)
        time.sleep(1)
        cluster.start(*others)
        time.sleep(12)

        def complaint():
            replies = at_once(lambda tag: cluster.client(C)("GET", tag + "after"), cluster.tags)
            lost = replies.count(None)
            require(not lost, f"{lost} of 12 keys that were acknowledged after the trust are gone")
            errors = [brief(reply) for reply in replies if reply != b"1"]
            return errors and f"{len(errors)} of 12 shards answer {errors[0]}"

        eventually(20, complaint, "once the nodes with the lost map had returned")


if __name__ == "__main__":
    judge(check)
