"""A cluster of 20 nodes runs the last release, and --join names its first three. The operator restarts nine of them, a minority, with the
new binary, while eleven go on. All should wait with their directories unchanged. They migrate, and the old binary no longer opens them.
The control restarts eight.

Promise: no slip in an upgrade strands a node (docs/runbook/upgrade.md).
Cause: `await_earlier_peers` (shell/server/src/upgrade.rs) asks --join and the FIRST eight other members of the map, the same for every node.
A waiting node does not listen, so it counts as stopped. Once nine of them are down, none of the others is asked. The same goes for any one node that is
restarted while those eight and its --join are down. Fix: ask every member, at once."""

import signal
import time

from releases import OfRelease, earlier
from rig import BINARY, CONTROL, eventually, judge, require


class Large(OfRelease):
    seeds = [0, 1, 2]

    def peer_port(self, node):
        return self.port + 25 + node

    def flags(self, node):
        return super().flags(node) | {"--join": ",".join(f"127.0.0.1:{self.peer_port(n)}" for n in self.seeds)}


def check():
    with Large(earlier("LAST_BINARY"), size=20, memory_mib=256) as cluster:
        eventually(60, cluster.unhealthy, "before")
        nodes = sorted(cluster.status()["nodes"], key=lambda it: it["id"])
        order = [next(n for n in range(20) if cluster.address(n) in str(it)) for it in nodes]
        cluster.seeds, batch = order[:3], order[: 8 if CONTROL else 9]
        cluster.stop(*batch, how=signal.SIGTERM)
        cluster.binary = BINARY
        cluster.start(*batch)
        time.sleep(6)
        migrated = sum("migrated" in cluster.log(n) for n in batch)
        require(not migrated, f"{migrated} of {len(batch)} nodes migrated while {20 - len(batch)} ran the last release")


judge(check)
