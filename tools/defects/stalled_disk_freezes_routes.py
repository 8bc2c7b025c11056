"""One of five nodes has a disk whose syncs hang. It hands over its leaders, and goes on serving its clients, since it
needs no disk to coordinate. The operator adds a user, which that node must save before it publishes another map. Later a
shard that it has no part in splits. Its clients must still be served every key (P6, P43, P163 and P187;
journal/bugs/cluster/stalled-disk-freezes-routes.md). In the control the user is added before the disk hangs.
"""

from rig import CONTROL, SetUpFailed, at_once, brief, eventually, failed, judge
from sick_disk import SICK, SickDisk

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
            cluster.add_user()
        cluster.hang()
        if not CONTROL:
            cluster.add_user()
        eventually(10, lambda: refusals(cluster, SICK), "before the split")

        key = next(key for key in KEYS if SICK not in cluster.locate(key)[2])
        done = cluster.command("split", "--key", key, timeout=30)
        if done.returncode:
            raise SetUpFailed(f"split failed: {done.stdout.strip()}")
        eventually(5, lambda: refusals(cluster, 0), "after the split")
        eventually(30, lambda: refusals(cluster, SICK), "every shard serves")


judge(check)
