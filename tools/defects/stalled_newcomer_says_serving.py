"""A node joins three others, and its disk stops answering syncs while it waits to be admitted. It refuses every command
with `UNAVAILABLE`, yet its `/serving` says 200 for as long as the disk hangs, even once `status` calls it SLOW. So a load
balancer sends it its share of the clients. Before the change, and in 0.3.0, it said 503 "not in a cluster yet". In the
control the disk does not hang.

docs/operate/monitoring.md: `/serving` is for a load balancer, and says 503 while the node "is in no cluster" or "is slow".

`Effect::Members` is now given for a first map that is not yet saved (core/placement/src/local_map_store.rs:260). That
becomes `Effect::Addresses`, which calls `address_book.join` (shell/server/src/worker/driver.rs:567), and the probe takes
that to mean that the node is in a cluster (shell/server/src/web/probes.rs:85). But its workers have no map, since
`Effect::Route` needs a published one (local_map_store.rs:266). It holds no replica, so no other test of the probe fails."""

import http.client
import os
import subprocess
import time

from grids import Grid, own_network
from rig import CONTROL, PORT, Skipped, failed, judge, require
from sick_disk import HANGING_SYNCS

NEWCOMER, WEB = 3, PORT + 20


class Growing(Grid):
    environment = None

    def options(self, node):
        return {**super().options(node), "env": self.environment}

    def flags(self, node):
        return {**super().flags(node), "--http": f"127.0.0.1:{WEB + node}"}


def is_serving():
    web = http.client.HTTPConnection("127.0.0.1", WEB + NEWCOMER, timeout=5)
    web.request("GET", "/serving")
    return web.getresponse().status == 200


def check():
    own_network()
    with Growing(3, 6) as cluster:
        flag, library = cluster.root / "hang", cluster.root / "hang.so"
        if subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=HANGING_SYNCS, text=True
        ).returncode:
            raise Skipped("needs a C compiler")
        cluster.environment = {**os.environ, "LD_PRELOAD": str(library), "HANG_FLAG": str(flag)}
        # This cut only holds back its admission until its disk hangs.
        cluster.cut([NEWCOMER], range(cluster.size))
        cluster.start(NEWCOMER)
        time.sleep(3)
        if not CONTROL:
            flag.touch()
        cluster.mend()
        time.sleep(20)
        refused = 0
        for _ in range(10):
            refused += is_serving() and failed(cluster.client(NEWCOMER)("GET", "key"))
            time.sleep(1)
        require(
            not refused,
            f"from 20 s after the hang, /serving said 200 and a GET was then refused, {refused} times of 10",
        )


if __name__ == "__main__":
    judge(check)
