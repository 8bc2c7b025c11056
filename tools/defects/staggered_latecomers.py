"""Each node is stopped in turn, copied and started again, with transfers in between. The copies are started at new addresses
with --new-cluster, three seconds apart, so that the first begins the cluster before it has met another. If they serve, the coins
must add up, and otherwise `status` must say why. In the control every node stops before any is copied, and the copies must serve."""

import signal
import time

from rig import CONTROL, eventually, judge
from staggered_in_place import Bank


def check():
    with Bank(size=4, shards=8, memory_mib=256) as bank:
        bank.open_wallets()
        for group in [bank.nodes] if CONTROL else [[node] for node in bank.nodes]:
            bank.trade()
            bank.stop(*group, how=signal.SIGTERM)
            for node in group:
                bank.copy(node)
            bank.start(*group)
            eventually(60, bank.unhealthy, "after a copy")
        bank.roll_back()
        bank.shift = 10
        for node in bank.nodes:
            bank.start(node, extra=("--new-cluster", "restored"))
            time.sleep(3)
        (bank.require_whole if CONTROL else bank.require_whole_or_refused)()


judge(check)
