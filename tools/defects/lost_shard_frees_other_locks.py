"""A game server holds one Redisson RLock on each shard, with default settings. Two of five nodes die, so some shards
lose their majority. The server's own node runs on. Its locks on the shards that still serve must stay its own.
Instead they all expire, and 35 seconds later a second server takes them. In the control it holds only those locks.

P6: "All other shards keep serving". P141, docs/clients.md: Redisson's RLock works unmodified.

Cause: Redisson takes the ordinary port for one Redis, so it renews up to 100 unrelated locks in one script. That is one
transaction, which is refused whole if any of its shards is lost. No document warns of it."""

import itertools
import time

from game_programs import GameServer
from held_locks_expire import PROGRAM
from more_programs import java
from rig import CONTROL, Cluster, SetUpFailed, judge, require


def check():
    with Cluster(size=5, shards=10, memory_mib=256) as cluster:
        program = java(cluster.root, "locks", PROGRAM)
        cluster.settle()
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}
        pairs = map(set, itertools.combinations(range(1, 5), 2))
        victims = next(pair for pair in pairs if any(pair <= nodes for nodes in holders.values()))
        healthy = [tag for tag in cluster.tags if not victims <= holders[tag]]
        with GameServer(program, cluster.address(0)) as first, GameServer(program, cluster.address(0)) as second:
            if not all(first(f"{tag}lock 1") == "1" for tag in (healthy if CONTROL else cluster.tags)):
                raise SetUpFailed("the first server did not get its locks")
            cluster.stop(*victims)
            time.sleep(35)
            stolen = sum(int(second(f"{tag}lock 1")) for tag in healthy)
        require(not stolen, f"a second server took {stolen} of the {len(healthy)} held locks on shards that serve")


judge(check)
