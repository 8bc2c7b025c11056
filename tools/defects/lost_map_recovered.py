"""B and C go on from older copies of their disks, which are trusted, and a user is then deleted. C dies for good, and A
returns with a map that the cluster has lost, and is fenced. `recover` must finish through B, and must say through A that
it is no survivor. The user must stay deleted (journal/bugs/recovery/lost-map-replaced.md). The control rolls nothing back."""

import time

from lost_map_replaced import A, B, C, copy_two_disks, trust_the_copies
from rig import PORT, Cluster, at_once, eventually, failed, judge, require


def recover_through(via):
    with Cluster(memory_mib=256, port=PORT + 20 * via) as cluster:
        cluster.client().insist("ACL", "SETUSER", "leaver", "on", ">s3cret", "~*", "+@all")
        copy_two_disks(cluster)
        for number in range(20):
            cluster.client().insist("ACL", "SETUSER", f"newcomer{number}", "on")
        trust_the_copies(cluster)
        cluster.client(B).insist("ACL", "DELUSER", "leaver")
        cluster.stop(C)
        cluster.start(A)
        time.sleep(5)
        recover = ("recover", "--lost", cluster.address(C), "--accept-data-loss")
        done = cluster.command(*recover, via=via)
        if via == A and "one of the nodes that survived" in done.stdout:
            done = cluster.command(*recover, via=B)
        require(done.returncode == 0, f"recover through node {via} says {done.stdout.strip()[-200:]!r}")
        eventually(20, lambda: cluster.stuck_shards(B), "after the recovery")
        eventually(20, lambda: cluster.stuck_shards(A), "once the fenced node had rejoined")
        served = sum(not failed(cluster.client(node)("AUTH", "leaver", "s3cret")) for node in (A, B))
        require(not served, f"a user who was deleted after the trust logs in on {served} of 2 nodes")


judge(lambda: at_once(recover_through, (A, B)))
