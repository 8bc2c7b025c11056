"""The authority of a secure cluster is replaced by the steps of docs/operate/security.md, which end with a rolling restart. The
file that `--tls-ca` names is updated at each step. A continuous backup must go on, or else end so that its supervisor starts it
again. It does neither: it makes no more checkpoints, and runs for ever. It is silent for a minute, and then says "still trying".
With history off, the backup cannot be resumed after five minutes.

Promise (P92, docs/operate/backup.md): "Elections, moves, restarts and dead nodes only delay a backup".

Cause: the command reads `--tls-ca` once, and takes a certificate that it cannot verify for an outage, which it waits out.
The control renews the nodes' certificates under the same authority."""

import os
import re
import signal
import ssl
import subprocess
import time

from backups import Backup
from rig import BINARY, CONTROL, eventually, judge
from secure import SecureCluster


def put(path, *sources):
    draft = path.with_suffix(".draft")
    draft.write_bytes(b"".join(source.read_bytes() for source in sources))
    os.replace(draft, path)


def check():
    with SecureCluster(memory_mib=512) as cluster:
        backup = Backup(cluster, "--follow").await_snapshot()
        old, new, node = cluster.certs, cluster.root / "new", "nodes/localhost"
        subprocess.run([BINARY, "certs", "--dir", old if CONTROL else new], check=True, capture_output=True)
        if not CONTROL:
            for folder in old, old / node:
                put(folder / "ca.crt", folder / "ca.crt", new / "ca.crt")
            cluster.tls = ssl.create_default_context(cafile=old / "ca.crt")
            time.sleep(3)
            for name in "node.key", "node.crt":
                put(old / node / name, new / node / name)
            time.sleep(3)
            for folder in old, old / node:
                put(folder / "ca.crt", new / "ca.crt")
        time.sleep(3)
        for number in range(cluster.size):
            cluster.stop(number, how=signal.SIGTERM)
            cluster.start(number)
            cluster.settle()
        time.sleep(5)
        said = len(backup.said())

        def stalled():
            since = backup.said()[said:]
            if not backup.has_ended() and not re.search("following, with", since):
                return f"the backup runs, has made no checkpoint, and has printed {since[-200:]!r}"

        eventually(70, stalled, "on a healthy cluster with a new authority")


judge(check)
