"""A shard is on A, B and C, and the map's group is elsewhere. C is decommissioned. B and C are then put back to copies
of their disks from before that, are trusted while the others are down, and acknowledge a key. The others return, and
serve the shard without that key. C returns, and then B after a reboot. Each must keep its files and say DIVERGED.
But C deleted its replica, and B its whole directory, and `status` said HEALTHY
(journal/bugs/old-disks/trusted-after-move.md). The control rolls nothing back."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, judge, require

SIZE = 9


def write_in_both_histories(cluster):
    """Leaves the lost history running. Returns a key that the trusted disks have acknowledged, and A, B and C."""
    cluster.settle()
    of_map = {int(name.split(":")[1]) - cluster.port for name in cluster.status()["map"]["replicas"]}
    key = next(tag + "key" for tag in cluster.tags if not of_map & set(cluster.locate(tag)[2]))
    a, b, c = cluster.locate(key)[2]
    cluster.stop(*cluster.processes, how=signal.SIGTERM)
    for node in (b, c):
        shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
    cluster.start(*range(SIZE))
    cluster.settle()
    if not CONTROL:
        done = cluster.command("decommission", cluster.address(c), via=a)
        require(done.returncode == 0, f"decommission says {done.stdout.strip()[-200:]!r}")
    cluster.client(a).insist("SET", key, "before")
    time.sleep(6)

    cluster.stop(*cluster.processes, how=signal.SIGTERM)
    for node in () if CONTROL else (b, c):
        shutil.rmtree(cluster.dir(node))
        shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
    cluster.start(b, c)
    time.sleep(3)
    for node in (b, c):
        cluster.command("trust-disk", via=node)
    cluster.client(b).insist("SET", key, "after")
    time.sleep(1)
    cluster.stop(b, c, how=signal.SIGTERM)
    cluster.start(*set(range(SIZE)) - {b, c})
    return key, a, b, c


def check():
    with Machines(size=SIZE, memory_mib=256) as cluster:
        key, a, b, c = write_in_both_histories(cluster)
        time.sleep(3)
        silent = []
        for name, node in ("C", c), ("B", b):
            logged = len(cluster.log(node))
            if node == b:
                shutil.rmtree(f"{cluster.memory}/{b}")
            cluster.start(node)
            time.sleep(10)
            if cluster.client(a).insist("GET", key) != b"after":
                log = cluster.log(node)[logged:]
                is_given_up = "may be deleted" in log or "to rejoin as a new node" in log
                if is_given_up or "DIVERGED" not in log and "WRITES ARE MISSING" not in log:
                    silent.append(name)
        require(not silent, f"a key that was acknowledged after the trust is gone, and {' and '.join(silent)} did not keep it")


if __name__ == "__main__":
    judge(check)
