"""A disk is 65% used, so it is not full and takes all writes. 3,000 sets of 1,000 members expire together. They should be cleared
about as fast as on an empty disk, since `DBSIZE`, `SNAPSHOT BEGIN` and backups are refused until they have been. The runbook
gives a pace only for FULL shards and keys of under 1 KiB.

Cause: with `saves_space`, which holds below four reserves, `admit_to_log` (core/shard/src/limits/full_disk.rs) charges an expiry
`logged_bytes` for every member, although one `DeleteAll` is logged, and refuses the rest of the index's page once that is 64 KiB
(core/shard/src/txn/job/advance.rs, `is_rationed`). The refused keys wait for the sweep's next page or pass.

The control leaves the disk empty. SETS and MEMBERS give other sizes."""

import os
import subprocess
import sys
import time

from rig import CONTROL, Cluster, SetUpFailed, brief, judge, require, transient, unshare

SETS, MEMBERS = int(os.environ.get("SETS", 3000)), int(os.environ.get("MEMBERS", 1000))


class Disk(Cluster):
    mib = 1500

    def form(self):
        self.dir(0).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "none", self.dir(0)], check=True)
        super().form()

    def __exit__(self, *_):
        self.stop(*self.processes)
        subprocess.run(["umount", self.dir(0)])
        super().__exit__()


def check():
    unshare("--mount", "mount", "fallocate")
    with Disk(size=1, shards=3, memory_mib=512) as cluster:
        client, members = cluster.client(), [os.urandom(8).hex() for _ in range(MEMBERS)]
        for n in range(SETS):
            client.insist("SADD", f"bag:{n}", *members)
        if not CONTROL:
            volume = os.statvfs(cluster.dir(0))
            junk = volume.f_bavail * volume.f_frsize - (525 << 20)
            subprocess.run(["fallocate", "-l", str(junk), cluster.dir(0) / "junk"], check=True)
        end, todo = int(time.time()) + 6, range(SETS)
        while todo:
            replies = client.pipeline([("EXPIREAT", f"bag:{n}", end) for n in todo])
            todo = [n for n, it in zip(todo, replies, strict=True) if transient(it)]
        if time.time() > end:
            raise SetUpFailed("the lifetimes were set too late")
        time.sleep(end + 0.5 - time.time())
        client.insist("SET", "wallet", 1)
        while (reply := client("SNAPSHOT", "BEGIN")) != "OK":
            require(time.time() < end + 25, f"25 s after the sets expired, SNAPSHOT BEGIN still gets {brief(reply)}")
            time.sleep(1)
        print(f"cleared in {time.time() - end:.1f} s", file=sys.stderr)


if __name__ == "__main__":
    judge(check)
