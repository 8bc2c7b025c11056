"""The new package is installed, which "replaces the `tallyport` command at once", and the nodes still run the last release.
One node is stopped and the operator runs `tallyport salvage --dir`, as damaged-disk.md says, and is told "Now start the node".
That has migrated the directory without a word. The new binary is refused by the peers, and the old one refuses
the directory. The control salvages with the old command.

Promise: no slip in an upgrade strands a node (docs/runbook/upgrade.md).
Cause: only `tallyport_server::run` calls `await_earlier_peers`. Salvage opens the directory, and so migrates it.
Fix: refuse to salvage a directory that `awaits_migration`, and name the release whose command to use."""

import signal
import time

from releases import OfRelease, earlier, run
from rig import BINARY, CONTROL, eventually, judge, require


def check():
    old = earlier("LAST_BINARY")
    with OfRelease(old, memory_mib=256) as cluster:
        cluster.client().insist("SET", "coins", 1)
        eventually(40, cluster.unhealthy, "before")
        cluster.stop(0, how=signal.SIGTERM)
        done = run(old if CONTROL else BINARY, "salvage", "--dir", cluster.dir(0))
        cluster.start(0)
        time.sleep(3)
        told = "migrat" in done.stdout
        require(cluster.processes[0].poll() is None, f"salvage exits with {done.returncode}, speaks of a migration: {told}; then {cluster.log(0).splitlines()[-1]}")


judge(check)
