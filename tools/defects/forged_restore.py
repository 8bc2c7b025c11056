"""An admin fills an empty cluster with ARCHIVE orders that `tallyport restore` would never send: the
head of a hash claims more or fewer fields than it has. Clients then use that key. No request may end
a node (SECURITY.md).
A shard stored a head's counts as they came (core/shard/src/backup/restore.rs), and does arithmetic
with them that is checked for overflow (core/shard/src/eval/plan/need.rs, core/shard/src/mvcc/header.rs)."""

import time

from rig import CONTROL, Cluster, judge, require

# To all shards: Restore(1, ...).
RESTORE = bytes([0, 7, 1])
CLAIM, FINISH = bytes([1]), bytes([4, 1, 0])
FIELDS = bytes([1]) if CONTROL else bytes([0xFF] * 9 + [1])
# Fill: the field f of the hash h, with the value v, and then the head of h.
FILL = bytes([3, 2]) + b"\1h\2\1f\1v" + b"\1h\4" + FIELDS + bytes([0, 0, 2])


def check():
    with Cluster(size=1, shards=1) as cluster:
        client = cluster.client()
        for phase in (CLAIM, FILL, FINISH):
            reply = client("ARCHIVE", "FORMAT", 5, RESTORE + phase)
            require("malformed" not in str(reply), "the orders in this script no longer decode")
        client("HGETALL", "h")
        time.sleep(2)
        status = cluster.processes[0].poll()
        require(status is None, f"one HGETALL ended the node with status {status}")


judge(check)
