"""A cluster's only node acknowledges 10 MB of writes. It is killed, its disk is full but for 2 MB, and one
bit flips in the middle of its log. `salvage` prints nothing and never ends. It also takes the last free bytes, and its
`log.salvaged` keeps them if it is interrupted. It must succeed, or say that it needs room. The control leaves 100 MB free.

docs/runbook/damaged-disk.md asks for no room but the listing's, without which `salvage` "says so and goes on".
docs/reference/interface.md: a command that fails exits non-zero with one line of advice.

Cause: `salvage` (shell/storage/src/salvage.rs) writes a second log with a node's `Files`, whose `Space::wait_for_room` retries
for ever, and tells only a `Notifier` that does nothing."""

import os
import shutil
import subprocess

from rig import BINARY, CONTROL, Broken, Cluster, judge, require, unshare


class Small(Cluster):
    def form(self):
        self.dir(0).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", self.dir(0)], check=True)
        super().form()

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.dir(0)])
        super().__exit__()


def check():
    unshare("--mount", "mount")
    with Small(size=1, shards=1) as cluster:
        disk, client, values = cluster.dir(0), cluster.client(), [os.urandom(5_000) for _ in range(2000)]
        for number, value in enumerate(values):
            client.insist("SET", f"key:{number}", value)
        cluster.stop(0)
        (disk / "BALLAST").unlink(missing_ok=True)  # As the node does when its disk fills.
        with open(disk / "other files", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (100 if CONTROL else 2) * 10**6)
        for path in disk.glob("log/*.raftlog"):
            if (place := path.read_bytes().find(values[999][:64])) >= 0:
                with open(path, "r+b") as log:
                    log.seek(place)
                    log.write(bytes([values[999][0] ^ 1]))
        try:
            done = subprocess.run([BINARY, "salvage", "--dir", disk], capture_output=True, text=True, timeout=60)
        except subprocess.TimeoutExpired:
            raise Broken(f"salvage has not ended in a minute, and leaves {shutil.disk_usage(disk).free} bytes free") from None
        require(not done.returncode or (not CONTROL and "room" in done.stderr), f"salvage said {done.stderr!r:.200}")
        require(not (disk / "log.salvaged").exists(), "salvage left its new log behind")


judge(check)
