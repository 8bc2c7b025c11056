"""Somebody who can write to the bucket, and has no login, changes one number in a backup's segment, so that a piece ends beyond
2^64, and mends the file's checksum. The backup is restored into three nodes that may use the bucket. The restore may fail, but
the nodes must go on. One short `TALLYPORT JOB` from an admin does the same to any such node, even in a live cluster, and a
standby is given segments as they come. With DEFECTS_CONTROL=1 the piece only lies beyond the end of its file.

Promise: SECURITY.md (no request may crash a node), as tools/defects/forged_restore.py holds `ARCHIVE` to it, and P93.

Cause: a node trusts its job, and a panic on the job's thread stops the node (shell/server/src/errands.rs:218). Here the panic is
the sum at core/backup/src/changes.rs:175. The command then gives the same job to a second node
(shell/cli/src/backup/errands.rs:124). Other fields are as unchecked, such as the counts of a `Series`.
"""

import json
import signal
import subprocess
import time

from ranged_bucket import Bucket
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, Skipped, eventually, judge, require


class Nodes(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--allow-backups": "s3://backups"}


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def check():
    try:
        from xxhash import xxh3_64_intdigest as xxh3
    except ImportError:
        raise Skipped("needs Python's xxhash") from None
    objects, folder = Bucket(PORT + 60).objects, "/backups/week-1/"

    def segments():
        return [it for it in list(objects) if it.startswith(folder + "changes-")]

    with Cluster(1, 1, 256) as source:
        line = [BINARY, "backup", "--to", "s3:/" + folder, "--follow", "--host", source.address(0)]
        source.processes["backup"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        eventually(30, lambda: source.client()("INCR", "wallet") and not segments() and "no segment", "backing up")
        source.stop("backup", how=signal.SIGTERM)

    path, backup = segments()[0], json.loads(objects[folder + "manifest.json"][0])["backup"]["id"]
    body = objects[path][0][8:]
    start = body.index(b"pack-") + len("pack-") + 16
    if body[start] != 0:
        raise SetUpFailed("a segment no longer has the form that this script knows")
    body = body[:start] + number(2**40 if CONTROL else 2**64 - 1) + body[start + 1 :]
    checksum = xxh3(body, seed=xxh3(path.removeprefix(folder).encode(), seed=backup))
    objects[path] = (checksum.to_bytes(8, "little") + body, '"forged"')

    with Nodes(3, 3, 256, PORT + 20) as new:
        new.settle()
        done = new.command("restore", "--from", "s3:/" + folder, timeout=30)
        require(done.returncode != 0, "the forged backup was restored")
        time.sleep(2)
        ended = [it.poll() for it in new.processes.values() if it.poll() is not None]
        require(not ended, f"{len(ended)} of 3 nodes ended, with status {ended}")


judge(check)
