"""One node of a shard is dead. Another is stopped, its machine reboots, and it starts on the disk that it had. The
shard must serve, with all that it held. Among five nodes SIGTERM is enough. Among three, the node is told with
SIGUSR1 that its machine is shutting down, as the shipped unit does. The control restarts only the process."""

import signal

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge


def reboot(size, how):
    with Machines(size=size, memory_mib=256) as cluster:
        cluster.sample = {f"{tag}sample": b"kept" for tag in cluster.tags}
        cluster.client().insist("MSET", *[word for pair in cluster.sample.items() for word in pair])
        cluster.settle()
        stays, reboots, dead = cluster.locate(cluster.tags[0])[2]
        cluster.stop(dead)
        eventually(20, lambda: cluster.stuck_shards(stays), "with one node dead")
        (cluster.stop if CONTROL else cluster.switch_off)(reboots, how=how)
        cluster.start(reboots)
        context = f"with {size - 1} of {size} nodes up on their own disks"
        eventually(40, lambda: cluster.stuck_shards(stays) or cluster.unserved(stays), context)


judge(lambda: [reboot(5, signal.SIGTERM), reboot(3, signal.SIGUSR1)])
