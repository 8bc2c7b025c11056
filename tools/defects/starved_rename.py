"""On a healthy cluster, eight connections keep adding to one field of a hash of 5,000 fields.
Another client copies that hash five times. The shard has a majority, so every COPY must be served,
as it is when the adds go to another key of that shard.

COPY, like RENAME, SMOVE and the STORE commands, reads a snapshot and commits only if its source is
unchanged (core/redis/src/client/read_modify_write.rs). A source that is written once in each round
trip never is, so the command started again until its time ran out."""

import threading

from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

WRITERS, COPIES = 8, 5


def check():
    with Cluster() as cluster:
        cluster.settle()
        source, destination = (f"{tag}bank" for tag in cluster.tags[:2])
        cluster.client().insist("HSET", source, *(it for field in range(5000) for it in (field, 0)))
        done = threading.Event()

        def work(number):
            client = cluster.client(number % 3)
            if number < WRITERS:
                while not done.is_set():
                    client("HINCRBY", f"{source}-other" if CONTROL else source, 0, 1)
                return []
            try:
                return [client("COPY", source, destination, "REPLACE") for _ in range(COPIES)]
            finally:
                done.set()

        refused = [reply for reply in at_once(work, range(WRITERS + 1))[-1] if failed(reply)]
        require(not refused, f"{len(refused)} of {COPIES} copies were refused: {brief(refused[:1])}")


judge(check)
