"""One of five nodes restarts while another's disk hangs. The shards that those two share must serve, since two
of their three replicas run on sound and current disks.

Two kinds of restart are tried, each in its own cluster. One is a planned reboot: SIGUSR1, and an empty `--run-dir`.
The other is a plain restart of the process, with its evidence, during which the shard map pauses for two seconds
(the two nodes outside the shard are stopped for that long).

What must hold: every shard with a majority keeps serving, after a planned reboot too (P6-P9), and beside a dead node a
restarted process or a planned reboot serves at once (P63, P127).

The sick node answers a replica's first question, which needs no write, so the replica claims. The grant never comes, and the
replica must go on with its seal or its evidence (`may_do_without_witnesses`, core/replication/src/disk_verification.rs).

In the control the sick node is killed instead of having its disk hang.
"""

import shutil
import signal
import tempfile
import time

from rig import CONTROL, Broken, eventually, judge, require
from sick_disk import SICK, SickDisk


class Rebootable(SickDisk):
    def form(self):
        self.marks = tempfile.mkdtemp(dir="/dev/shm")
        super().form()

    def flags(self, node):
        return {**super().flags(node), "--run-dir": f"{self.marks}/{node}"}

    def __exit__(self, *_):
        super().__exit__()
        shutil.rmtree(self.marks)


def outage(is_reboot):
    with Rebootable(size=5, shards=10, memory_mib=256) as cluster:
        cluster.settle()
        holders = next(set(nodes) for tag in cluster.tags if SICK in (nodes := cluster.locate(tag)[2]))
        node, via = holders - {SICK}

        cluster.stop(node, how=signal.SIGUSR1 if is_reboot else signal.SIGKILL)
        cluster.stop(SICK) if CONTROL else cluster.flag.touch()
        paused = [] if is_reboot else [cluster.processes[other] for other in set(range(cluster.size)) - holders]
        if is_reboot:
            shutil.rmtree(f"{cluster.marks}/{node}")
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        cluster.start(node)
        time.sleep(2)
        for process in paused:
            process.send_signal(signal.SIGCONT)
        try:
            eventually(20, lambda: cluster.stuck_shards(via), "a planned reboot" if is_reboot else "a restart")
        except Broken as seen:
            cluster.stop(*{SICK} & set(cluster.processes))
            time.sleep(10)
            return f"{seen}, and with the sick node off {cluster.stuck_shards(via) or 'all serve'}"


def check():
    seen = [seen for is_reboot in (True, False) if (seen := outage(is_reboot))]
    require(not seen, "; ".join(seen))


judge(check)
