"""As recover_loses_running_node, but with --prefer-availability and no operator. Two of three nodes come back on old snapshots, and the
third, on its own disk, runs and tells them that they have lost writes. No acknowledged key may go missing.

docs/reference/configuration.md says that the setting runs `trust-disk`, and docs/runbook/lost-nodes.md that this refuses "while a
node holds back because the others' disks are from earlier moments". The setting does warn that restored disks can lose writes.

The automatic trust must heed `Recoveries::obstacle`, or it takes the good node for absent. The control leaves the setting off."""

import signal
import time

from rig import CONTROL, failed, judge, require
from staggered_volumes import Copied


def check():
    with Copied(memory_mib=256) as cluster:
        cluster.settle()
        cluster.stop(0, 1, how=signal.SIGINT)
        for node in 0, 1:
            cluster.copy(node)
        cluster.start(0, 1)
        time.sleep(1)
        cluster.write_sample()
        cluster.switch_off(0, 1, 2)
        for node in 0, 1:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(0, 1, 2, extra=[] if CONTROL else ["--prefer-availability"])
        time.sleep(12)
        reply = cluster.client()("MGET", *cluster.sample)
        lost = 0 if failed(reply) else reply.count(None)
        require(not lost, f"{lost} of {len(cluster.sample)} acknowledged keys are gone, though their node was running")


judge(check)
