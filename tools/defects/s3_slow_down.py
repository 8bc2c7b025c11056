"""A bucket answers a restore with 503 for ten seconds, as S3 does when it is read quickly. The restore must finish.
Then a continuous backup's token expires, which S3 answers with 400. The backup must say so and fail, since it can
never go on, and only its exit tells a supervisor. In the control the bucket is well for the restore."""

import subprocess
import time

from bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, eventually, judge, require


def check():
    slow_until, is_expired = None, False

    def fault(method, name):
        nonlocal slow_until
        if is_expired:
            return 400, b"<Error><Code>ExpiredToken</Code></Error>"
        if method == "GET" and "shard-" in name and not CONTROL:
            slow_until = slow_until or time.monotonic() + 10
            return time.monotonic() < slow_until and 503

    Bucket(fault)
    with Cluster(size=1, memory_mib=256) as source, Cluster(size=1, memory_mib=256, port=PORT + 20) as target:
        source.client().insist("SET", "sword", "ann")
        line = [BINARY, "backup", "--follow", "--host", source.address(0), "--to", "s3://backups/monday"]
        backup = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        source.processes["backup"] = backup
        require(any(said.startswith("backed up") for said in backup.stdout), "the backup failed")

        done = target.command("restore", "--from", "s3://backups/monday")
        require(done.returncode == 0, f"the restore said {done.stdout.strip()!r:.200}")
        require(target.client().insist("GET", "sword") == b"ann", "the key was not restored")

        is_expired = True
        eventually(20, lambda: backup.poll() is None and "the backup still runs", "with an expired token")
        said = backup.stderr.read()
        require(backup.returncode != 0 and "credentials have expired" in said, f"the backup said {said!r:.200}")


judge(check)
