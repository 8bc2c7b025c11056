"""Two shards split, and a recovery takes both back to before their cuts. Each has the open intent of a failed trade that lies on both of
its halves, and whose anchor is the other shard. Clients go on asking for keys. Both shards must serve again (P80).

The cause: a parent in doubt answers no ping, so `Coordinator::route` finds no leader for it, and drops the `Push` that is sent to it.

In the control the second trade writes only keys that its shard keeps."""

import os
import threading
import time

from lost_cuts import GIVEN, INTENT_ROW, KEPT, names, recover_from_damage, split
from rig import CONTROL, Cluster, SetUpFailed, brief, eventually, failed, judge

OTHER_KEPT, OTHER_GIVEN = range(8192, 12288), range(12288, 16384)


def keep_reading(cluster: Cluster, key: str) -> None:
    client = cluster.client(timeout=0.3)
    while True:
        client("GET", key)
        time.sleep(0.02)


def check() -> None:
    with Cluster(size=1, shards=2, memory_mib=512) as cluster:
        client, keys, values = cluster.client(), [names("key", it)[0] for it in (KEPT, OTHER_KEPT)], [os.urandom(32), os.urandom(32)]
        layouts = [(OTHER_KEPT, GIVEN, KEPT), (KEPT, OTHER_KEPT if CONTROL else OTHER_GIVEN, OTHER_KEPT)]
        for value, (anchor, first, second) in zip(values, layouts, strict=True):
            till, sword, wallet = names("till", anchor)[0], names("sword", first)[0], names("wallet", second)[0]
            client.insist("TXN", names("order", anchor)[0], "IF", till, "EXISTS", "SET", till, "x" * 200, "SET", sword, value[:8], "SET", wallet, value)
            time.sleep(1)
        for key in keys:
            split(cluster, key)

        def end_of_intent(log: bytes, value: bytes) -> int:
            intent = log.index(value)
            deletions = [log.find(name, intent) for name in INTENT_ROW.findall(log, intent - 100, intent)]
            if max(deletions, default=-1) < 0:
                raise SetUpFailed("the log has no end of the intent")
            return max(deletions)

        for key in keys:
            threading.Thread(target=keep_reading, args=(cluster, key), daemon=True).start()
        recover_from_damage(cluster, lambda log: [end_of_intent(log, value) for value in values])
        eventually(30, lambda: failed(reply := cluster.client()("MGET", *keys)) and f"sound keys get {brief(reply)}", "after `recover`")


judge(check)
