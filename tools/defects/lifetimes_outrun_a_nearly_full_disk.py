"""A disk is 65% used. For 50 s a client makes 150 sets of 1,000 members a second, each of which lives for one second. The live data is
a few MiB. Expiry must keep up, as it does before the change, so that counts, snapshots and backups can be had.

Instead it falls behind for as long as the load lasts. The cause is that of expiry_crawls_on_nearly_full_disk.py.

The control leaves the disk empty."""

import os
import subprocess
import sys
import time

from expiry_crawls_on_nearly_full_disk import Disk
from rig import CONTROL, at_once, brief, failed, judge, require, unshare

RATE, SECONDS, WRITERS = 150, 50, 5


def check():
    unshare("--mount", "mount", "fallocate")
    with Disk(size=1, shards=3, memory_mib=256) as cluster:

        def free():
            volume = os.statvfs(cluster.dir(0))
            return volume.f_bavail * volume.f_frsize >> 20

        if not CONTROL:
            subprocess.run(["fallocate", "-l", f"{free() - 525}M", cluster.dir(0) / "junk"], check=True)
        began, waits, seen = time.monotonic(), [], []

        def work(first):
            client = cluster.client()
            if first == WRITERS:
                time.sleep(SECONDS - 12)
                seen.extend([client("DBSIZE"), client("SNAPSHOT", "BEGIN")])
                client.close()
                seen.append(cluster.command("backup", "--to", cluster.root / "backup", timeout=25))
                return
            for n in range(first, RATE * SECONDS, WRITERS):
                time.sleep(max(0, began + n / RATE - time.monotonic()))
                text, sent = os.urandom(12_000).hex(), time.monotonic()
                client.block(
                    [
                        ("SADD", f"bag:{n}", *[text[at : at + 24] for at in range(0, 24_000, 24)]),
                        ("EXPIRE", f"bag:{n}", 1),
                    ]
                )
                waits.append(time.monotonic() - sent)
                if sent > began + SECONDS + 15:
                    break

        at_once(work, range(WRITERS + 1))
        size, snapshot, backup = seen
        said = (
            f"DBSIZE gets {brief(size)}, SNAPSHOT BEGIN {brief(snapshot)}, backup exits {backup.returncode} ({backup.stdout.strip()[-120:]}); "
            f"{len(waits)} writes with a median of {1000 * sorted(waits)[len(waits) // 2]:.0f} ms; {free()} MiB free"
        )
        require(not failed(size) and not failed(snapshot) and backup.returncode == 0, said)
        print(said, file=sys.stderr)


if __name__ == "__main__":
    judge(check)
