"""As accepted_before_first_use: --accept-partial-transactions has been left in, and snapshots from different moments are restored.
But each node is killed early in its first start, while its disk is slow to sync, and is then started again with the same command.
Nobody has seen a refusal, so if the cluster serves, the coins must add up.

docs/runbook/moves-and-copies.md: the flag takes copies "only if their last start refused them or left their replicas waiting".

`begin_run` (shell/server/src/lifecycle.rs) writes LAST_RUN several syncs before `use_up` (shell/server/src/acceptance.rs) makes
ACCEPTED. After a start that ends between the two, `is_latest && !has_evidence()` holds, which d2b63e3d took for proof of a new flag.
In the control the first start is killed later."""

import os
import subprocess
import time

from rig import CONTROL, Skipped, eventually, judge
from staggered_in_place import Bank

FLAG = ["--accept-partial-transactions"]
SLOW_SYNCS = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { return usleep(50000), syscall(SYS_fsync, file); }
"""


class SlowBank(Bank):
    library = None

    def options(self, node):
        return {"env": {**os.environ, "LD_PRELOAD": str(self.library)}} if self.library else {}


def check():
    with SlowBank(size=4, shards=8, memory_mib=256) as bank:
        bank.open_wallets()
        for node in bank.nodes:
            bank.trade()
            bank.snapshot(node)
        bank.roll_back()
        bank.library = bank.root / "slow.so"
        if subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", bank.library, "-"], input=SLOW_SYNCS, text=True).returncode:
            raise Skipped("needs a C compiler")
        for node in bank.nodes:
            bank.start(node, extra=FLAG)
            sign, deadline = bank.dir(node) / ("ACCEPTED" if CONTROL else "VERIFIED.draft"), time.monotonic() + 15
            while not sign.exists() and time.monotonic() < deadline:
                time.sleep(0.002)
            bank.stop(node)
        bank.library = None
        bank.start(*bank.nodes, extra=FLAG)
        eventually(20, lambda: bank.client()("PING") != "PONG" and "no reply", "starting")
        bank.require_whole_or_refused()


judge(check)
