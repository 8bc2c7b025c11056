"""A bucket takes a continuous backup's requests and answers none, as when a firewall drops its packets, and then the
backup gets SIGTERM. It must soon end with status 1, and say what it has, since a supervisor would otherwise kill it
without a word. The cause was that each request ran until the S3 library gave up, which takes three minutes.
In the control the bucket answers, and the status is 0."""

import subprocess
import threading

from bucket import Bucket
from rig import BINARY, CONTROL, Cluster, eventually, judge, require


def check():
    is_silent, has_asked = threading.Event(), threading.Event()

    def fault(*_):
        if is_silent.is_set():
            has_asked.set()
            threading.Event().wait(0 if CONTROL else None)

    Bucket(fault)
    with Cluster(size=1, memory_mib=256) as cluster:
        line = [BINARY, "backup", "--follow", "--host", cluster.address(0), "--to", "s3://backups/monday"]
        backup = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        cluster.processes["backup"] = backup
        require(any(said.startswith("backed up") for said in backup.stdout), "the backup failed")
        is_silent.set()
        require(has_asked.wait(20), "the backup made no checkpoint")
        backup.terminate()
        eventually(20, lambda: backup.poll() is None and "the backup still runs", "after SIGTERM")
        said = backup.stderr.read()
        is_right = backup.returncode == 0 if CONTROL else backup.returncode == 1 and "last checkpoint" in said
        require(is_right, f"the backup ended with {backup.returncode}, and said {said!r:.200}")


judge(check)
