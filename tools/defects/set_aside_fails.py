"""As in killed_beside_snapshot, but an empty node has taken A's place by the time that A's files return, and the copy
of A's last write finds no room. A must keep that write until there is room. It stopped without asking how the copy had
gone, and then gave up its files, which were deleted (journal/bugs/old-disks/set-aside-fails.md)."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, judge

A, B, C = 0, 1, 2


def lose_a_write(cluster, pause=0):
    """Only A has the key `last`, and is down. After a pause it knows that the key was committed."""
    cluster.write_sample()
    cluster.stop(B, how=signal.SIGTERM)
    eventually(20, cluster.stuck_shards, "with one node down")
    time.sleep(12)  # Leaders have stopped changing.
    cluster.processes[C].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(cluster.dir(C), cluster.root / "copy", ignore=lambda *_: ["BALLAST"])
    cluster.processes[C].send_signal(signal.SIGCONT)
    cluster.client(A).insist("SET", "last", 1)
    time.sleep(pause)
    cluster.switch_off(A, C)
    cluster.roll_back_volume(C, cluster.root / "copy")
    cluster.start(B, C)
    for _ in range(3):
        time.sleep(3)
        cluster.command("trust-disk", via=C)
    eventually(20, lambda: cluster.stuck_shards(B), "after the trust")


def forget(cluster):
    """An empty node takes A's place, and then A's files are put back."""
    files = cluster.dir(A).rename(cluster.root / "away")
    cluster.start(A)

    def unreplaced():
        status = cluster.status(B)
        return not (status["healthy"] and len(status["nodes"]) == 3) and "A is not forgotten"

    eventually(60, unreplaced, "with an empty node")
    cluster.switch_off(A)
    shutil.rmtree(cluster.dir(A))
    files.rename(cluster.dir(A))


def lost(cluster):
    """Complains unless A has set the key aside, or has stopped as diverged."""
    texts = [file.read_text() for file in cluster.dir(A).glob("set-aside/*.txt")]
    verdict = cluster.status(B).get("verdict", "")
    is_kept = any('SET "last" "1"' in text for text in texts) or "DIVERGED" in verdict
    is_kept |= cluster.processes[A].poll() is not None and "DIVERGED:" in cluster.log(A).splitlines()[-1]
    return not is_kept and f"the last acknowledged key is gone, and status says {verdict!r}"


def check():
    with Machines() as cluster:
        lose_a_write(cluster)
        forget(cluster)
        draft = cluster.dir(A) / "set-aside.draft"
        if not CONTROL:
            draft.symlink_to("/dev/full")
        cluster.start(A)
        time.sleep(20)
        cluster.stop(A)
        draft.unlink(missing_ok=True)
        cluster.start(A)
        eventually(20, lambda: lost(cluster), "with room again")


if __name__ == "__main__":
    judge(check)
