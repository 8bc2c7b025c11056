"""`recover` rebuilds every shard although both nodes that are named as lost are running, answer the command, and go on
confirming writes. The cluster is then two, which both confirm writes, and the recovered one lacks those of the other.

Two of three nodes miss a renewal, and their certificates expire. Their open connections stay open, so they serve their
clients as before. The third restarts, cannot connect to them, and says that they are DOWN. The operator runs `recover`
there. Its last guard dials both nodes, is shown their certificates, and takes that error for their death, with no warning.
In recover_beside_new_password, the third node is cut off by a firewall instead, and misses a change of the
admin's password. The two nodes then answer the guard with WRONGPASS, to the same effect.

docs/guarantees.md: "Nothing is rebuilt unless an operator accepts the loss, and never while a node named as lost answers."
docs/runbook/lost-nodes.md: it refuses "if a node in `--lost` answers its peers or the command itself".

Cause: the guard (shell/cli/src/recover/probe.rs) took every error for silence,
even one that only a running node can give.

The control cuts the third node off by the firewall alone, and `recover` refuses."""

import shutil
import subprocess
import time

from rig import BINARY, CONTROL, SetUpFailed, judge, require, unshare
from secure import SecureCluster


class OwnCertificates(SecureCluster):
    def flags(self, node):
        folder = self.root / f"certs{node}"
        if not folder.exists():
            shutil.copytree(self.certs / "nodes/localhost", folder)
        return {**super().flags(node), "--certs": folder}

    def options(self, node):
        return {"group": 5000 + node}

    def expire(self, *nodes):
        line = [BINARY, "certs", "--dir", self.certs, "--node", "localhost,127.0.0.1", "--valid-for", "8s"]
        subprocess.run(line, check=True, capture_output=True)
        for node in nodes:
            shutil.copytree(self.certs / "nodes/localhost", self.root / f"certs{node}", dirs_exist_ok=True)
        time.sleep(11)

    def cut_off_node_0(self):
        rules = ["add table inet cut", "add chain inet cut out { type filter hook output priority 0; }"]
        for one, other in (0, 1), (0, 2), (1, 0), (2, 0):
            rules.append(f"add rule inet cut out meta skgid {5000 + one} tcp dport {self.peer_port(other)} drop")
        subprocess.run(["nft", "; ".join(rules)], check=True)


def check(trigger):
    variant = "control" if CONTROL else trigger
    unshare("--net", "ip", "nft")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with OwnCertificates(memory_mib=256) as cluster:
        cluster.settle()
        game = cluster.client(1)
        game.insist("SET", "wallet", 100)
        cluster.expire(1, 2) if variant == "certificates" else cluster.cut_off_node_0()
        cluster.stop(0)
        cluster.start(0)
        time.sleep(5)
        if variant == "password":
            game.insist("ACL", "SETUSER", "admin", ">new")
            game = cluster.client(1, login=("admin", "new"))
            game.insist("ACL", "SETUSER", "admin", "<" + cluster.admin[1])
        game.insist("SET", "wallet", 70)
        if not cluster.status().get("lost_majority"):
            raise SetUpFailed("node 0 does not take the others for down")

        lost, key = f"{cluster.address(1)},{cluster.address(2)}", cluster.dir(0) / "RECOVERY_KEY"
        done = cluster.command("recover", "--lost", lost, "--accept-data-loss", "--key-file", key)
        if done.returncode:
            return require("alive" in done.stdout, f"it refused for another reason: {done.stdout}")
        wrote, read = game("SET", "wallet", 40), cluster.client(0).insist("GET", "wallet")
        require(False, f"it recovered beside two running nodes; SET wallet 40 there then got {wrote}, and node 0 reads {read}")


if __name__ == "__main__":
    judge(lambda: check("certificates"))
