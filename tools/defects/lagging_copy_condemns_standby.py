"""The last release feeds a standby from a cluster that never splits. After the standby's upgrade, `restore --follow` is given a
copy of that backup which is a few seconds behind the standby (another region's, say). It must follow, or say to wait, and not
tell the operator to erase a sound standby. With DEFECTS_CONTROL=1 it is given the backup itself.

Promise: docs/runbook/upgrade.md: "The command accepts the standby if the first cluster has never split". An earlier build follows,
and says "this backup has yet to reach that time".

Cause: `shows_no_split` (shell/cli/src/backup/inherited.rs) is false both for a split and for a backup that is merely behind,
and `ensure_followable` has one message for both. If the first region is lost, that advice erases the newest copy of the data."""

import shutil
import signal
import subprocess
import time

from releases import OfRelease, earlier
from rig import CONTROL, PORT, eventually, judge, require


def start(cluster, name, *words):
    log = cluster.root / name
    line = [cluster.binary, *words, "--host", cluster.address(0)]
    cluster.processes[name] = subprocess.Popen(line, stdout=log.open("w"), stderr=subprocess.STDOUT)
    return log.read_text


def check():
    last = earlier("LAST_BINARY")
    with OfRelease(last, size=1, shards=2) as source, OfRelease(last, size=1, shards=2, port=PORT + 20) as standby:
        backup, copy = source.root / "backup", source.root / "copy"
        said = start(source, "writer", "backup", "--follow", "--to", backup)
        eventually(30, lambda: "backed up" not in said(), "backing up")
        said = start(standby, "follower", "restore", "--follow", "--from", backup)
        eventually(30, lambda: "following" not in said(), "filling")
        source.processes["writer"].send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        shutil.copytree(backup, copy)
        source.processes["writer"].send_signal(signal.SIGCONT)
        source.client().insist("SET", "coins", 5)
        time.sleep(4)
        standby.stop("follower")
        standby.upgrade()
        said = start(standby, "follower", "restore", "--follow", "--from", backup if CONTROL else copy)
        time.sleep(5)
        require("empty directories" not in said(), f"no shard ever split, and it says: {said().strip()}")


judge(check)
