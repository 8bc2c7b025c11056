"""A is down while B and C acknowledge 200 keys. B is put back to an older copy, and C proves it old. Then both machines
reboot, as in a power cut. C's disk is current, and B's files record that they are old. Both wait, and `status` must
name C as the disk to trust (journal/bugs/old-disks/proved-old-witness.md).
It goes by whether the running process has found its files bad (core/placement/src/status.rs), which a restart forgets.
The nodes' random names then decide, so this is tried several times. The control reboots only C."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge, require


def attempt():
    with Machines() as cluster:
        cluster.write_sample()
        cluster.stop(0, 1, 2, how=signal.SIGTERM)
        for node in (1, 2):
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
        cluster.start(1, 2)
        eventually(20, lambda: cluster.stuck_shards(1), "with one node down")
        keys = [f"{{later}}:{n}" for n in range(200)]
        cluster.client(1).insist("MSET", *[word for key in keys for word in (key, 1)])
        time.sleep(1)
        c = cluster.locate(keys[0], via=1)[1]
        b = 3 - c

        cluster.processes[c].send_signal(signal.SIGSTOP)  # So it is still leading when B is back.
        cluster.switch_off(b)
        shutil.rmtree(cluster.dir(b))
        shutil.copytree(cluster.root / f"copy{b}", cluster.dir(b))
        cluster.start(b)
        time.sleep(1)
        cluster.processes[c].send_signal(signal.SIGCONT)
        time.sleep(3)
        if " is old: " not in cluster.log(b):
            return
        rebooted = [c] if CONTROL else [b, c]
        cluster.switch_off(*rebooted)
        cluster.start(*rebooted)
        time.sleep(8)
        advice = cluster.command("status", via=c).stdout
        is_wrong = f"trust-disk --host {cluster.address(b)}" in advice
        require(not is_wrong, "status advises trusting the disk that was proved old, and not the current one")


def check():
    for _ in range(2 if CONTROL else 4):
        attempt()


judge(check)
