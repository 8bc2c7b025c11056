"""B is down while A and C acknowledge one key, and both are killed at once. C is put back to an older
copy, and an operator trusts that disk, which may lose the key. When A returns it is the only node that
has it, and should say DIVERGED. It saves its commit index only up to 250 ms after a commit
(core/replication/src/write.rs, save_commit), so it took the entry for an uncommitted one and let it
be overwritten, although C knew that its disk was old (journal/bugs/old-disks/killed-at-once.md)."""

import re
import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, failed, judge, require

A, B, C = 0, 1, 2


def unmonitored(cluster, status):
    """Complains unless the alert of docs/operate/monitoring.md fires for A alone, and so does its check of status."""
    counts = []
    for node in (A, B, C):
        found = re.search(r"set_aside_files:(\d+)", str(cluster.client(node)("INFO")))
        counts.append(int(found[1]) if found else None)
    if not counts[A] or counts[B] != 0 or counts[C] != 0:
        return f"the metric set_aside_files is {counts}"
    if not any(node["set_aside_files"] for node in status["nodes"]):
        return "status counts no files"


def check_set_aside(cluster, verdict):
    """A's files give the key and its value, status names A, its metric counts them, and all outlast a restart of A."""

    def problem():
        status = cluster.status(B)
        files = list(cluster.dir(A).glob("set-aside/*.txt"))
        if not any('SET "last" "1"' in file.read_text().splitlines() for file in files):
            return f"the last acknowledged key is gone, and status says {verdict!r}"
        named = status.get("verdict", "").partition("SET ASIDE")[2]
        if cluster.address(A) not in named or not status.get("healthy"):
            return f"status says {status.get('verdict')!r}"
        return unmonitored(cluster, status)

    require(not (seen := problem()), seen)
    cluster.stop(A)
    cluster.start(A)
    eventually(20, problem, "after a restart")


def check(reboots=False, is_snapshot=False):
    with Machines() as cluster:
        cluster.write_sample()
        cluster.stop(B, how=signal.SIGTERM)
        eventually(20, cluster.stuck_shards, "with one node down")
        time.sleep(12)  # Leaders have stopped changing.
        cluster.processes[C].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(cluster.dir(C), cluster.root / "copy", ignore=lambda *_: ["BALLAST"])
        cluster.processes[C].send_signal(signal.SIGCONT)
        cluster.client(A).insist("SET", "last", 1)
        time.sleep(1 if CONTROL else 0)
        cluster.stop(A, C)
        if reboots:
            shutil.rmtree(f"{cluster.memory}/{C}")

        if is_snapshot:
            cluster.roll_back_volume(C, cluster.root / "copy")
        else:
            shutil.rmtree(cluster.dir(C))
            shutil.copytree(cluster.root / "copy", cluster.dir(C))
        cluster.start(B, C)
        for _ in range(3):
            time.sleep(3)
            cluster.command("trust-disk", via=C)
        eventually(20, lambda: cluster.stuck_shards(B), "after the trust")
        cluster.start(A)
        time.sleep(8)
        reply, verdict = cluster.client(B)("GET", "last"), cluster.status(B).get("verdict", "")
        is_kept = failed(reply) or reply is not None or "DIVERGED" in verdict
        if is_snapshot and not is_kept:
            return check_set_aside(cluster, verdict)
        require(is_kept, f"the last acknowledged key is gone, and status says {verdict!r}")


if __name__ == "__main__":
    judge(check)
