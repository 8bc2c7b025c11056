"""A disk is 65% used and takes all writes. History is on, and 3,000 sets of 1,000 members expire together. They should be cleared about
as fast as on an empty disk, since DBSIZE, SNAPSHOT BEGIN and backups are refused meanwhile (as expiry_crawls_on_nearly_full_disk.py).

Cause: the sweep is rationed under `Saving::Some` again (advance.rs), and with history on a set is charged member by member, so few keys of a
page are admitted. The control leaves the disk empty. Run with PYTHONPATH=tools/defects. SETS, MEMBERS, WIDTH and HISTORY give other cases."""

import os
import subprocess
import sys
import time

from expiry_crawls_on_nearly_full_disk import Disk
from rig import CONTROL, SetUpFailed, brief, judge, require, transient, unshare

SETS, MEMBERS, WIDTH = (int(os.environ.get(k, v)) for k, v in (("SETS", 3000), ("MEMBERS", 1000), ("WIDTH", 16)))
Disk.mib = 1000


def check():
    unshare("--mount", "mount", "fallocate")
    with Disk(size=1, shards=3, memory_mib=512) as cluster:
        client, members = cluster.client(), [f"{n:0{WIDTH}}" for n in range(MEMBERS)]
        if os.environ.get("HISTORY", "1") == "1":
            client.insist("HISTORY", "ENABLE", 86400)
        keys = [f"s:{n}" for n in range(SETS)]
        for key in keys:
            client.insist("SADD", key, *members)
        if not CONTROL:
            volume = os.statvfs(cluster.dir(0))
            junk = volume.f_bavail * volume.f_frsize - (350 << 20)
            subprocess.run(["fallocate", "-l", str(junk), cluster.dir(0) / "junk"], check=True)
        end = int(time.time()) + 6
        while keys:
            replies = client.pipeline([("EXPIREAT", it, end) for it in keys])
            keys = [n for n, it in zip(keys, replies, strict=True) if transient(it)]
        if time.time() > end:
            raise SetUpFailed("the lifetimes were set too late")
        time.sleep(end + 0.5 - time.time())
        client.insist("SET", "wallet", 1)
        while (reply := client("SNAPSHOT", "BEGIN")) != "OK":
            if time.time() > end + 25:
                backup = cluster.command("backup", "--to", cluster.root / "backup", timeout=12)
                require(
                    False,
                    f"25 s after expiry, SNAPSHOT BEGIN gets {reply}, DBSIZE {brief(cluster.client()('DBSIZE'))}, backup exits {backup.returncode}: {backup.stdout[-150:]}",
                )
            time.sleep(1)
        print(f"cleared in {time.time() - end:.1f} s", file=sys.stderr)


if __name__ == "__main__":
    judge(check)
