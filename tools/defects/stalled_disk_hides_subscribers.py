"""One of five nodes has a disk whose syncs hang, and goes on serving its clients. Two nodes are added, and later one
more. A client subscribes on that last node. PUBLISH through the sick node then answers that nobody listens, and the
subscriber gets none of those messages, is not closed, and goes on getting everybody else's.

What must hold: a subscriber on any node gets every message or is closed, but for three named losses (N12), and
PUBLISH and PUBSUB count the whole cluster's subscribers (N13).

Cause: that of stalled_disk_freezes_routes. The first growth changes the sick node's replicas, so it publishes no later
map (`publish_if_harmless`, core/placement/src/local_map_store.rs). A publisher that sent only to the members of the
published map would never tell the newcomer of a round or of a gap (`set_members`, core/node/src/pubsub/publisher.rs).

The control has the same hanging disk, but it begins to hang only after all the nodes have joined.
"""

import time

from rig import CONTROL, eventually, failed, judge, require
from sick_disk import SICK, SickDisk, grow


def check():
    with SickDisk(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        if not CONTROL:
            cluster.hang()
        grow(cluster)
        cluster.start(7)
        eventually(20, lambda: failed(cluster.client(7)("GET", "any")) and "no reply", "joining")
        time.sleep(3)
        if CONTROL:
            cluster.hang()

        subscriber, sick, well = cluster.client(7), cluster.client(SICK), cluster.client()
        subscriber("SUBSCRIBE", "news")
        counts = []
        for number in range(20):
            counts.append(sick("PUBLISH", "news", number))
            time.sleep(1)
        well.insist("PUBLISH", "news", "end")
        heard = 0
        while not failed(message := subscriber.receive()) and message[2] != b"end":
            heard += 1
        answered = [count for count in counts if not failed(count)]
        require(
            failed(message) or heard >= len(answered),
            f"a subscriber got {heard} of {len(answered)} messages in 20 s and was not closed; "
            f"PUBLISH counted {set(answered)}",
        )


judge(check)
