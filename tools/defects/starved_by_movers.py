"""As starved_rename, but the eight writers use SMOVE, which itself reads first. Every COPY of their set of
5,000 members must be served, as it is when they move the members of another set.

A reservation (core/shard/src/txn/reservations.rs) held back no command that reads first, and ended as soon
as any of them passed."""

import threading

from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

WRITERS, COPIES = 8, 10


def check():
    with Cluster() as cluster:
        cluster.settle()
        source, destination = (f"{tag}guild" for tag in cluster.tags[:2])
        busy = f"{source}-other" if CONTROL else source
        for key in {source, busy}:
            cluster.client().insist("SADD", key, *range(5000))
        done = threading.Event()

        def work(number):
            client, replies = cluster.client(number % 3), []
            if number < WRITERS:
                while not done.is_set():
                    replies.append(client("SMOVE", busy, f"{busy}-{number}", number))
                    replies.append(client("SMOVE", f"{busy}-{number}", busy, number))
                return replies
            try:
                return [client("COPY", source, destination, "REPLACE") for _ in range(COPIES)]
            finally:
                done.set()

        *moves, copies = ([it for it in replies if failed(it)] for replies in at_once(work, range(WRITERS + 1)))
        moves = sum(moves, [])
        require(not copies + moves, f"{len(copies)} of {COPIES} copies and {len(moves)} moves were refused: {brief((copies + moves)[:1])}")


judge(check)
