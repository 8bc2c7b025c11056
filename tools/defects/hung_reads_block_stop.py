"""A node's disk stops answering reads, as in hung_reads_keep_leader.py, and the node is sent SIGTERM. It must exit, as
docs/runbook/upgrade.md says. It hands over what it leads, and then stays for as long as the reads hang. In the control none does.

Cause: a disk is closed by joining its threads (`Threads::drop` in shell/storage/src/lib.rs), with no limit."""

import signal

from rig import CONTROL, eventually, judge
from sick_disk import HANGING_READS, SickDisk

SICK, PATIENCE = 2, 60


class HungReads(SickDisk):
    source, sick = HANGING_READS, SICK


def check() -> None:
    with HungReads(memory_mib=256) as cluster:
        cluster.write_sample()
        cluster.restart()
        cluster.settle()
        if not CONTROL:
            cluster.hang()
        node = cluster.processes[SICK]
        node.send_signal(signal.SIGTERM)
        eventually(PATIENCE, lambda: node.poll() is None and "the node still runs", f"{PATIENCE} s after SIGTERM")


judge(check)
