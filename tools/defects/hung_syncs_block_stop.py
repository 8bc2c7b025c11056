"""A node's disk stops answering syncs, and still answers reads. The node hands over what it leads, and is sent SIGTERM. It must
exit, as docs/runbook/upgrade.md says, and as it does if its reads hang. It stays for as long as the syncs hang.
In the control none does.

Cause: `exit_if_reads_hang` (shell/server/src/worker/watchdog.rs) probes only reads, and a disk is still closed by joining
its threads (`Threads::drop` in shell/storage/src/lib.rs), with no limit."""

import signal

from rig import CONTROL, eventually, judge
from sick_disk import SickDisk

SICK, PATIENCE = 2, 60


class HungSyncs(SickDisk):
    sick = SICK


def check() -> None:
    with HungSyncs(memory_mib=256) as cluster:
        cluster.write_sample()
        if not CONTROL:
            cluster.hang()
        node = cluster.processes[SICK]
        node.send_signal(signal.SIGTERM)
        eventually(PATIENCE, lambda: node.poll() is None and "the node still runs", "after SIGTERM")


judge(check)
