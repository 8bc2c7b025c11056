"""A connection pins a snapshot of an empty cluster, and another then makes some keys. The first sends
FLUSHALL, COPY, SMOVE and a block of FLUSHALL. Each must be refused, as every write in a snapshot is
(docs/reference/interface.md). A block that only reads, with LCS or RANDOMKEY, must be served.
Cause: only the request that a command ended in was judged (core/redis/src/client.rs). A write that
found nothing to do in the snapshot made none, and so FLUSHALL was answered OK with every key in place.
A block that reads first ends in a write request, which only checks that its keys are unchanged.
The control sends only SET, and a block of GET."""

from rig import CONTROL, Cluster, failed, judge, require


def check():
    with Cluster() as cluster:
        auditor, player = cluster.client(0), cluster.client(1)
        auditor.insist("SNAPSHOT", "BEGIN")
        player.insist("MSET", "a", "sword", "b", "word")
        player.insist("SADD", "bag", "shield")
        writes = [("SET", "a", 1)] if CONTROL else [("FLUSHALL",), ("COPY", "a", "c"), ("SMOVE", "bag", "chest", "shield")]
        wrong = [f"{it[0]} got {reply!r}" for it in writes if not failed(reply := auditor(*it))]
        wrong += [f"a block of {it[0]} got {reply}" for it in writes if not failed(reply := auditor.block([it]))]

        auditor.insist("SNAPSHOT", "END")
        auditor.insist("SNAPSHOT", "BEGIN")
        player.insist("DEL", "a")
        reads = [("GET", "b")] if CONTROL else [("LCS", "a", "b"), ("RANDOMKEY",)]
        reply = auditor.block(reads)
        if failed(reply) or reply[0] != b"word":
            wrong.append(f"a block of reads got {reply!s:.50}")
        require(not wrong, "; ".join(wrong))


judge(check)
