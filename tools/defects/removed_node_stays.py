"""Among four nodes, one's disk stops answering reads, and the operator decommissions it. Once it has been removed, it is sent
SIGTERM. It must exit, as any other node does that is told to stop while its reads hang. In the control no read hangs.

Cause: `run_once` (shell/server/src/lifecycle.rs) starts `exit_if_reads_hang` only for `None`, `Drained` and `Ticketed`. After
`Stop::Removed` the disk is closed with no limit, and nothing serves signals any more."""

import signal
import time

from rig import CONTROL, SetUpFailed, eventually, judge
from sick_disk import HANGING_READS, SickDisk

SICK = 3


class HungReads(SickDisk):
    source, sick = HANGING_READS, SICK


def check() -> None:
    with HungReads(size=4, memory_mib=256) as cluster:
        cluster.write_sample()
        cluster.restart()
        cluster.settle()
        if not CONTROL:
            cluster.hang()
        done = cluster.command("decommission", cluster.address(SICK), timeout=50)
        if done.returncode:
            raise SetUpFailed(f"decommission said {done.stdout[-200:]}")
        time.sleep(5)
        node = cluster.processes[SICK]
        node.send_signal(signal.SIGTERM)
        eventually(40, lambda: node.poll() is None and "the node still runs", "after its removal and SIGTERM")


judge(check)
