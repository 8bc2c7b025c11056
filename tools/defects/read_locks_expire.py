"""A game server holds 200 read locks of Redisson (RReadWriteLock), with default settings. Nothing fails, and the
cluster is otherwise idle. 35 seconds later a second server must get none of the write locks, as on Redis. Instead it
gets all of them, since no renewal has ever succeeded. In the control there are ten locks.

P141, docs/clients.md: Redisson's RLock works unmodified, and a read lock is an RLock. N6: a request within the stated
limits is served. A renewal is 300 commands.

Cause: that of `held_locks_expire` and `due_jobs_never_move`. The renewal of 100 read locks looks at 200 replies, on
keys of several shards, and so runs 200 times from the top (core/redis/src/commands/scripts/in_session.rs)."""

import time

from game_programs import GameServer
from held_locks_expire import PROGRAM
from more_programs import java
from rig import CONTROL, Cluster, SetUpFailed, judge, require

LOCKS = 10 if CONTROL else 200


def server(cluster, side):
    (folder := cluster.root / side).mkdir()
    program = PROGRAM.replace("getLock(prefix + left)", f"getReadWriteLock(prefix + left).{side}Lock()")
    return GameServer(java(folder, "locks", program), cluster.address(0))


def check():
    with Cluster() as cluster:
        cluster.settle()
        with server(cluster, "read") as reader, server(cluster, "write") as writer:
            if int(reader(f"guild: {LOCKS}")) != LOCKS or int(writer(f"guild: {LOCKS}")):
                raise SetUpFailed("the reader does not hold its locks")
            time.sleep(35)
            stolen = int(writer(f"guild: {LOCKS}"))
        require(not stolen, f"with no fault, a writer took {stolen} of the {LOCKS} locks that a reader holds")


judge(check)
