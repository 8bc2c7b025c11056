"""As relay_without_replicas, but another program fills the fourth node's disk, and goes on trying to append to its file, as a
runaway log does. The power fails everywhere three seconds after the last write, and two nodes of the shard start on snapshots.
No read may miss the keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

`store_hearsay` (shell/storage/src/sync_clock.rs) truncated HEARD, and so gave up its block, which the other program took.
Every later try failed on HEARD, and never got to HEARD.copy. In the control the other program stops once the disk is full."""

import subprocess
import sys
import time
from contextlib import nullcontext

from bare_relay import RELAY, BareRelay
from rig import CONTROL, judge, unshare

FILLER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while True:
    try:
        os.write(file, bytes(4096))
    except OSError:
        if sys.argv[2] == "stop":
            break
"""


def attempt(cluster, filler, meanwhile, while_filling):
    cluster.add_relay()
    with while_filling(cluster):
        cluster.processes["filler"] = subprocess.Popen([sys.executable, "-c", FILLER, filler, "stop" if CONTROL else "go"])
    for count in range(20):
        cluster.writer.insist("SET", "earlier", count)
        time.sleep(0.5)
        meanwhile(filler.parent)
    cluster.write_after_snapshots()
    time.sleep(3)
    cluster.switch_off(RELAY, *cluster.pair)
    cluster.stop("filler")
    filler.unlink()
    cluster.require_no_loss_on_snapshots(RELAY)


def check(meanwhile=lambda _: None, while_filling=nullcontext):
    unshare("-m", "mount", "umount")
    with BareRelay() as cluster:
        volume = cluster.dir(RELAY)
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", volume], check=True)
        try:
            attempt(cluster, volume / "filler", meanwhile, while_filling)
        finally:
            subprocess.run(["umount", "-l", volume], check=False)


if __name__ == "__main__":
    judge(check)
