"""As accepted_before_first_use, but --new-cluster has been left in too. If the snapshots serve, the coins must add up.
The control takes both flags out.

Cause: those two flags together are the documented command that takes copies as they are."""

from __future__ import annotations

from rig import CONTROL, judge
from staggered_in_place import Bank

FLAGS = ["--accept-partial-transactions", "--new-cluster", "restored"]


def check() -> None:
    with Bank(size=4, shards=8, memory_mib=256) as bank:
        bank.open_wallets()
        for node in bank.nodes:
            bank.trade()
            bank.snapshot(node)
        bank.roll_back()
        bank.shift = 10
        bank.start(*bank.nodes, extra=[] if CONTROL else FLAGS)
        bank.require_whole_or_refused()


judge(check)
