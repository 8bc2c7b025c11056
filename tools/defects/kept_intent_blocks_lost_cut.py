"""As aborted_intent_blocks_lost_cut, with the trade's keys the other way round: its first key stays on the shard, and its second is given
away. A recovery takes the shard back to before its cut, and to that intent, while a client goes on asking for a key.
The shard must serve again (P80).

The cause: the anchor's answer goes by slot. But a parent in doubt answers no ping, so `Coordinator::route` finds no leader for it and drops the answer.

The control writes only keys that the shard keeps."""

import os
import threading
import time

from lost_cuts import GIVEN, INTENT_ROW, KEPT, OTHER, names, recover_from_damage, split
from rig import CONTROL, Cluster, SetUpFailed, brief, eventually, failed, judge, require


def keep_reading(cluster: Cluster, key: str) -> None:
    client = cluster.client(timeout=0.3)
    while True:
        client("GET", key)
        time.sleep(0.02)


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=512) as cluster:
        client, keys, value = cluster.client(), names("key", KEPT)[:200], os.urandom(32)
        client.insist("MSET", *[word for key in keys for word in (key, 1)])
        till, sword, wallet = names("till", OTHER)[0], names("sword", KEPT)[0], names("wallet", KEPT if CONTROL else GIVEN)[0]
        clauses = [("IF", till, "EXISTS"), ("SET", till, "x" * 200), ("SET", sword, value[:8]), ("SET", wallet, value)]
        client.insist("TXN", names("order", OTHER)[0], *[word for clause in clauses for word in clause])
        time.sleep(1)
        split(cluster, keys[0])

        def end_of_intent(log: bytes) -> list[int]:
            intent = log.index(value)
            deletions = [log.find(name, intent) for name in INTENT_ROW.findall(log, intent - 100, intent)]
            if max(deletions, default=-1) < 0:
                raise SetUpFailed("the log has no end of the intent")
            return [max(deletions)]

        threading.Thread(target=keep_reading, args=(cluster, keys[0]), daemon=True).start()
        recover_from_damage(cluster, end_of_intent)
        eventually(30, lambda: failed(reply := cluster.client()("MGET", *keys)) and f"sound keys get {brief(reply)}", "after `recover`")
        made = [it is not None for it in cluster.client().insist("MGET", till, sword, wallet)]
        require(not any(made), f"the failed trade's three writes are {made}")


judge(check)
