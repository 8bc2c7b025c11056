"""One node of four is cut off from its peers, and every shard goes on serving. Commands are given all four nodes as
`--host`, as the manual advises. Since the cut-off node comes first, no backup can begin, however often it is tried,
and `maintenance` and `decommission` say that the cluster has lost a majority.

Promise (P92, P112; docs/reference/configuration.md): these commands "find other nodes through --host ... and go on
through any of them", and a fault that leaves every shard serving only delays a backup.

Cause: the client leaves a node only after an error, and a cut-off node answers `STATUS` and `OVERVIEW` with its own
view. `find_down_shards` (shell/cli/src/backup/create.rs), `configure` (placement.rs) and decommission.rs take that
view for the cluster's, and ask nobody else.
The control names the same nodes, with the cut-off one last."""

import subprocess
import time

from rig import BINARY, CONTROL, Cluster, Skipped, judge, require, unshare
from standbys import set_up


class Marked(Cluster):
    """Each node runs in a group of its own, by which the firewall knows who dialled."""

    def options(self, node):
        return {"group": 3000 + node}

    def cut_off(self, node):
        pairs = [pair for other in range(self.size) if other != node for pair in ((node, other), (other, node))]
        rules = [f"meta skgid {3000 + a} tcp dport {self.peer_port(b)} ct mark set 1" for a, b in pairs]
        rules = "\n".join(["type filter hook output priority 0", *rules, "ct mark 1 drop"])
        table = f"table ip cut {{\nchain out {{\n{rules}\n}}\n}}\n"
        if subprocess.run(["nft", "-f", "-"], input=table, text=True, capture_output=True).returncode:
            raise Skipped("needs nftables that can mark connections")


def check():
    unshare("--net", "ip", "nft")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Marked(size=4, shards=4, memory_mib=512) as cluster:
        cluster.settle()
        cluster.cut_off(0)
        time.sleep(6)
        set_up(20, lambda: cluster.stuck_shards(1), "without node 0")
        hosts = ",".join(map(cluster.address, (1, 2, 3, 0) if CONTROL else (0, 1, 2, 3)))
        backup, failures = ("backup", "--to", cluster.root / "backup"), []
        for words in backup, ("maintenance", "on"), ("decommission", cluster.address(0)):
            for _ in range(2):
                done = subprocess.run([BINARY, *words, "--host", hosts], capture_output=True, text=True, timeout=60)
                if done.returncode == 0:
                    break
            else:
                failures.append(f"{words[0]} says {done.stderr.strip().splitlines()[-1]!r:.170}")
        set_up(0, lambda: cluster.stuck_shards(1), "afterwards")
        require(not failures, f"every shard serves, but {'; '.join(failures)}")


judge(check)
