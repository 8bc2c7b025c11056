"""On an idle node with --memory 256MiB, a block of 400 KB sets 30,000 keys and then asks DBSIZE, or
RANDOMKEY, 130 times. It must be answered, if only with an error (docs/reference/commands.md, Limits).
Each of those commands added a step for every key that the block had written, and no limit counted
them (core/redis/src/commands/scans.rs). The block grew towards four million steps, until the node
closed its connection for want of memory. Many clients then send it again.
Once a limit counted them, a block that had other steps too, or three others beside it, was still closed."""

from rig import CONTROL, Cluster, at_once, brief, judge, require, unsure

KEYS = [word for n in range(30_000) for word in (n.to_bytes(2, "big"), "")]


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        for command in ("DBSIZE", "RANDOMKEY"):
            block = [("MSET", *KEYS), *[("PING" if CONTROL else command,)] * 130]
            reply = cluster.client(timeout=20).block(block)
            require(not unsure(reply), f"a block with {command} got {brief(reply)}")
            wider = [block[0], ("EXISTS", *["k"] * 70_000), *block[1:]]
            for blocks in ([wider], [block] * 4):
                for reply in at_once(lambda it: cluster.client(timeout=20).block(it), blocks):
                    require(not unsure(reply), f"one of {len(blocks)} larger blocks got {brief(reply)}")


judge(check)
