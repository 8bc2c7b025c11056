"""A shard splits, and its child splits again. A recovery takes both back to before their cuts: the parent to the open intent of a
committed trade, and the child to an unfinished copy. The trade writes on both halves of the second cut. Its anchor has lost nothing
and has the commit in its log, so the trade must be whole ("completed if all of its intents survive", docs/guarantees.md; P80).

Today its keys stay UNAVAILABLE, as in intent_blocks_lost_cut. A fix for that which was tried tore the trade
(journal/bugs/recovery/intent-blocks-lost-cut.md).

In the control the child keeps its copy."""

import os
import time

from lost_cuts import INTENT_ROW, KEPT, OTHER, names, recover_from_damage, split
from rig import CONTROL, Cluster, SetUpFailed, brief, eventually, failed, judge, require

CHILD, GRANDCHILD = range(4096, 6144), range(6144, 8192)


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=512) as cluster:
        client, value, mark = cluster.client(), os.urandom(32), os.urandom(32)
        till, sword, wallet = names("till", OTHER)[0], names("sword", GRANDCHILD)[0], names("wallet", CHILD)[0]
        client.insist("SET", names("mark", CHILD)[0], mark)
        client.insist("TXN", names("order", OTHER)[0], "SET", till, "x" * 200, "SET", sword, value[:8], "SET", wallet, value)
        time.sleep(1)
        split(cluster, names("key", KEPT)[0])
        split(cluster, sword)
        for _ in range(120):  # The anchor forgets the commit.
            client.insist("INCR", names("later", OTHER)[0])
            time.sleep(0.1)

        def places(log: bytes) -> list[int]:
            intent = log.index(value)
            deletions = [log.find(name, intent) for name in INTENT_ROW.findall(log, intent - 100, intent)]
            if max(deletions, default=-1) < 0:
                raise SetUpFailed("the log has no end of the intent")
            return [max(deletions), *([] if CONTROL else [log.rindex(mark)])]

        recover_from_damage(cluster, places)
        eventually(30, lambda: failed(reply := cluster.client()("MGET", till, sword, wallet)) and f"keys get {brief(reply)}", "after `recover`")
        made = [it is not None for it in cluster.client().insist("MGET", till, sword, wallet)]
        require(all(made), f"the trade's three writes are {made}")


judge(check)
