"""One of three nodes misses a renewal, and its certificate expires. Its open connections stay open, so it goes on leading.
Another node, whose certificate is good, then restarts. It cannot connect to the first, but both still talk to the third.
For as long as that lasts, the restarted node answers UNAVAILABLE for every key of the first node's shards. Nothing is
relayed, no leader moves, and `status` says that all shards serve and lists no broken link. Killing the first node cures it.

docs/guarantees.md: "Within 5 seconds of links failing, in either or both directions, every key can be read and written
through every node that still reaches a majority of the cluster. Messages are relayed through another node, and `status`
lists the broken links."

Cause: a relay is chosen only once a ping has come back through it, and pings and pongs go only on connections of their own,
which are dialled when first needed (shell/server/src/peers/lanes.rs:38, peers.rs:458). No new connection to or from the
first node can be made, though the open ones work. `peer_port_firewalled` has the same root, but there the node can still dial.

The control gives the first node a certificate that lasts."""

import shutil
import subprocess
import time

from rig import BINARY, CONTROL, SetUpFailed, eventually, judge
from secure import SecureCluster


class OwnCertificates(SecureCluster):
    def flags(self, node):
        folder = self.root / f"certs{node}"
        if not folder.exists():
            shutil.copytree(self.certs / "nodes/localhost", folder)
        return {**super().flags(node), "--certs": folder}

    def renew(self, node, period):
        line = [BINARY, "certs", "--dir", self.certs, "--node", "localhost,127.0.0.1", "--valid-for", period]
        subprocess.run(line, check=True, capture_output=True)
        shutil.copytree(self.certs / "nodes/localhost", self.root / f"certs{node}", dirs_exist_ok=True)


def check():
    with OwnCertificates(memory_mib=256) as cluster:
        cluster.settle()
        cluster.renew(0, "100d" if CONTROL else "8s")
        time.sleep(11)
        if "reloaded the certificates" not in cluster.log(0) or cluster.stuck_shards(2):
            raise SetUpFailed("the certificate was not taken up, or the cluster does not serve")
        eventually(30, lambda: all(cluster.locate(tag, 1)[1] != 0 for tag in cluster.tags), "node 0 leads nothing")
        cluster.stop(2)
        cluster.start(2)
        eventually(20, lambda: cluster.stuck_shards(1), "through the third node")
        eventually(25, lambda: cluster.stuck_shards(2), "through the restarted node, which reaches a majority")


judge(check)
