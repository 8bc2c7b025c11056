"""300 clients each send one RESTORE of 3 KB, for a list of 120,000 elements, and wait for its reply. The nodes have
256 MiB and roomy disks. Each client must get OK or OVERLOADED. Instead the node hangs up on many of them. In the
control the lists have 1,000 elements.

P36: load alone gets only OVERLOADED. P34. docs/reference/configuration.md says that a connection is closed only with
"a full disk, or hundreds of stalled connections", and none of these has stalled.

Cause: RESTORE is decoded in its session (core/redis/src/commands/restore.rs), where the list takes megabytes. It was
small as sent, so it has taken no turn as a large request, and `close_hoarder` (core/connections/src/clients/memory.rs)
is the only step that frees that memory."""

from collections import Counter

from dumps import list_of_ones
from rig import CONTROL, Cluster, at_once, brief, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        payload, clients = list_of_ones(1000 if CONTROL else 120_000), [cluster.client(0, 30) for _ in range(300)]
        for client in clients:
            client.insist("PING")
        replies = Counter(at_once(lambda n: brief(clients[n]("RESTORE", f"log:{n}", 0, payload)), range(300)))
        require(not replies["NOREPLY"], f"with no fault, the node hung up on {replies['NOREPLY']} of 300 clients")


judge(check)
