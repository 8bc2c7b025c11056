"""The link between nodes A and B of three is cut, and then comes back but loses packets of more than 1,500
bytes, while clients write values of 2 KB. Once both ends have had 5 seconds to relay around it (promise 4 in
docs/guarantees.md), neither may return to it until it has mended. This is a race, so it is tried five times.
One end's padded ping blocks its pongs, so the other end may find a relay first, for what it takes for silence.
It was never told that the link loses large packets (core/node/src/health/links/monitor.rs), so small pongs
brought it back to the link, and requests stalled again. The control leaves the link cut."""

import subprocess
import threading
import time

from rig import CONTROL, Cluster, Skipped, judge, require, unshare

A, B, ROUNDS = 1, 2, 5


class Marked(Cluster):
    """Each node runs in a group of its own, by which the firewall knows who dialled."""

    def options(self, node):
        return {"group": 3000 + node}

    def lose_packets_over(self, size):
        marks = [f"meta skgid {3000 + a} tcp dport {self.peer_port(b)} ct mark set 1" for a, b in [(A, B), (B, A)]]
        rules = [
            "flush ruleset\ntable ip mtu {\nchain out {\ntype filter hook output priority 0",
            *marks,
            "}\nchain in {\ntype filter hook input priority 0",
            f"ct mark 1 meta length > {size} drop\n}}\n}}\n",
        ]
        if subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True).returncode:
            raise Skipped("nftables cannot mark connections here")

    def returns(self):
        return sum(self.log(node).count("works again") for node in (A, B))


def check():
    unshare("--net", "ip", "nft")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "up"], check=True)
    with Marked(memory_mib=512) as cluster:
        cluster.settle()

        def write(node, tag):
            client = cluster.client(node)
            while True:
                client("SET", f"{tag}{node}", "x" * 2000)
                time.sleep(0.1)

        for node in range(3):
            for tag in cluster.tags:
                threading.Thread(target=write, args=(node, tag), daemon=True).start()
        for _ in range(ROUNDS):
            cluster.lose_packets_over(0)
            time.sleep(4)
            cluster.lose_packets_over(0 if CONTROL else 1500)
            time.sleep(5)
            before = cluster.returns()
            time.sleep(8)
            require(cluster.returns() == before, "a node went back to a link that had lost large packets for 5 s")
            cluster.lose_packets_over(1 << 20)
            time.sleep(5)


judge(check)
