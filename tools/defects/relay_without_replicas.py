"""As relay_forgets_in_power_cut, but the fourth node has joined a cluster of three with one shard, and so holds no replica.
The power fails everywhere two seconds after the last write. No read may miss the keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

Counts were stored only with a write of a replica, so this node never stored any. In the control it keeps its power."""

import time

from bare_relay import RELAY, BareRelay
from rig import CONTROL, judge


def check():
    with BareRelay() as cluster:
        cluster.add_relay()
        cluster.writer.insist("SET", "earlier", 1)
        time.sleep(1)
        cluster.write_after_snapshots()
        time.sleep(2)
        lost = [] if CONTROL else [RELAY]
        cluster.switch_off(*lost, *cluster.pair)
        cluster.require_no_loss_on_snapshots(*lost)


judge(check)
