"""Peer links carry 1.6 Mbit/s, and a continuous backup can reach only one node. A page of a far shard's snapshot,
and later one transaction there, each take five seconds to cross. The backup must copy both, and a restore must
bring back every byte.

Every request asked for the whole page, and ended before that had come (shell/cli/src/backup/cluster.rs).
The control has fast links."""

import os
import signal
import time

import slow_link
from backups import Backup, check_backup
from rig import CONTROL, PORT, Cluster, Skipped, eventually, judge, require

FAST = 1e9
SLOW = FAST if CONTROL else 200e3


class OneReachable(slow_link.SlowLinks):
    def flags(self, node):
        return {**super().flags(node), "--advertise": f"127.0.0.1:{self.port + 30 + node}"}


def check():
    slow_link.BYTES_PER_SECOND = FAST
    with OneReachable(shards=3, memory_mib=512) as cluster, Cluster(size=1, port=PORT + 35) as target:
        cluster.settle()
        client, near = cluster.client(timeout=20), f"127.0.0.1:{cluster.port + 30}".encode()
        far = next((tag for tag in cluster.tags if client.insist("LOCATE", tag)[1] != near), None)
        if not far:
            raise Skipped("the leaders are not spread")
        values = {f"{far}{name}": os.urandom(1_000_000) for name in ("copied", "changed")}
        copied, changed = values.items()
        client.insist("SET", *copied)
        time.sleep(1)
        slow_link.BYTES_PER_SECOND = SLOW
        backup = Backup(cluster, "--follow")
        eventually(60, lambda: "backed up" not in backup.said() and backup.last_words(), "backing up")

        backup.process.send_signal(signal.SIGSTOP)
        slow_link.BYTES_PER_SECOND = FAST
        client.insist("SET", *changed)
        time.sleep(1)
        slow_link.BYTES_PER_SECOND = SLOW
        backup.process.send_signal(signal.SIGCONT)
        eventually(60, lambda: "2 keys" not in check_backup(backup.folder).stdout and "it is missing", "the change")
        backup.process.kill()
        backup.process.wait()

        done = target.command("restore", "--from", backup.folder)
        require(done.returncode == 0, f"the restore said {done.stdout!r}")
        reader = target.client()
        require(all(reader.insist("GET", key) == value for key, value in values.items()), "a value differs")


judge(check)
