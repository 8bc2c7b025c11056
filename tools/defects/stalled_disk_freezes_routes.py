"""One of five nodes has a disk whose syncs hang. It hands over its leaders, and goes on serving its clients, since it
needs no disk to coordinate. The operator adds two nodes, so some of its replicas are to move, and later a shard
that it has no part in splits. From then on its clients are refused every key of the new shard, and every DBSIZE, for as
long as the disk hangs. That shard has three healthy replicas, and no link has failed.

What must hold: every shard with a majority keeps serving (P6), "any node takes any command" (P43), and keys go on
across a split, whose pause the nodes wait out (P163, P187).

Cause: a map that changes the node's own replicas, the users or the nodes that are gone is published only once it is
durable (`publish_if_harmless`, core/placement/src/local_map_store.rs). Each later map is compared with the last
published one, so all of those are held back too. The coordinators route only by the published map
(core/node/src/division.rs), so they keep asking the parent, which keeps telling them of a split that they cannot see.

The control has the same hanging disk and the same split, but the nodes are added before the disk hangs.
"""

from rig import CONTROL, SetUpFailed, at_once, brief, eventually, failed, judge
from sick_disk import SICK, SickDisk, grow

KEYS = [f"wallet:{n}" for n in range(200)]


def refusals(cluster, via):
    replies = at_once(lambda key: cluster.client(via)("GET", key), KEYS)
    if errors := [brief(reply) for reply in replies if failed(reply)]:
        size = brief(cluster.client(via)("DBSIZE"))
        return f"through node {via}, {len(errors)} of {len(KEYS)} keys get {errors[0]}, and DBSIZE gets {size}"


def check():
    with SickDisk(size=5, shards=10, memory_mib=256) as cluster:
        cluster.client().insist("MSET", *[word for key in KEYS for word in (key, 100)])
        cluster.settle()
        if CONTROL:
            grow(cluster)
        cluster.hang()
        if not CONTROL:
            grow(cluster)
        eventually(10, lambda: refusals(cluster, SICK), "before the split")

        key = next(key for key in KEYS if SICK not in cluster.locate(key)[2])
        done = cluster.command("split", "--key", key, timeout=30)
        if done.returncode:
            raise SetUpFailed(f"split failed: {done.stdout.strip()}")
        eventually(5, lambda: refusals(cluster, 0), "after the split")
        eventually(30, lambda: refusals(cluster, SICK), "every shard serves")


judge(check)
