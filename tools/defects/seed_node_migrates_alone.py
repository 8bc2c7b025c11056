"""Every node has `--join` with the first node's address alone ("a few peer addresses, and may include its own"). The
operator installs the new binary on that node and restarts it, while the others run the last release. It should wait with
its directory unchanged. Instead it migrates at once, is refused by its peers, and the old binary no longer opens it.
The control gives it a `--join` that names all three.

Promise: no slip in an upgrade strands a node (docs/runbook/upgrade.md, kubernetes.md).
Cause: `await_earlier_peers` (shell/server/src/upgrade.rs) greets only `config.join`, and not the peers that the directory
knows, nor those that dial it. Any answer but an earlier format, such as a refused connection, counts as leave to migrate."""

import signal
import time

from releases import OfRelease, earlier
from rig import BINARY, CONTROL, eventually, judge, require


class OneSeed(OfRelease):
    def flags(self, node):
        return super().flags(node) | ({} if CONTROL else {"--join": f"127.0.0.1:{self.peer_port(0)}"})


def check():
    old = earlier("LAST_BINARY")
    with OneSeed(old, memory_mib=256) as cluster:
        cluster.client().insist("SET", "coins", 1)
        eventually(40, cluster.unhealthy, "before")
        for cluster.binary in BINARY, old:
            cluster.stop(0, how=signal.SIGTERM)
            cluster.start(0)
            time.sleep(4)
        require(cluster.processes[0].poll() is None, f"the node cannot go back: {cluster.log(0).splitlines()[-1]}")
        eventually(40, cluster.unhealthy, "after going back")


judge(check)
