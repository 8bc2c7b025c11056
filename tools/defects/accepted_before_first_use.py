"""Every volume has a snapshot taken, each at another moment. Later the nodes are given --accept-partial-transactions, and
nobody takes it out. The snapshots are then restored, at the old addresses and at new ones. They hold no sign that the flag
has been used, and yet it was not given for them: if the cluster serves, the coins must add up, after a restart too.
Once the operator has seen the refusal and deleted the files named ACCEPTED, the flag must count.

The flag turned the whole check off for any directory that had not used it. The control takes the flag out."""

from rig import CONTROL, eventually, judge
from staggered_in_place import Bank

FLAG = ["--accept-partial-transactions"]


def attempt(shift):
    with Bank(size=4, shards=8, memory_mib=256) as bank:
        bank.open_wallets()
        for node in bank.nodes:
            bank.trade()
            bank.snapshot(node)
        bank.roll_back()
        bank.shift = shift
        for _ in range(2):
            bank.start(*bank.nodes, extra=[] if CONTROL else FLAG)
            bank.require_whole_or_refused()
            bank.stop(*bank.nodes)
        for node in bank.nodes:
            (bank.dir(node) / "ACCEPTED").unlink(missing_ok=True)
        bank.start(*bank.nodes, extra=FLAG)
        eventually(60, bank.unhealthy, "snapshots that were accepted")


judge(lambda: [attempt(shift) for shift in (0, 10)])
