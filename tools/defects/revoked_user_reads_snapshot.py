"""An auditor pins a snapshot through a node that leads a shard. That node is cut off from its peers, and an admin deletes the
auditor through another node. After `ACL DELUSER` has answered, the auditor sends reads of keys that it has never read, and gets
their values. With DEFECTS_VARIANT=pause the node also stands still from the cut until 3 seconds after that answer.
The control pins no snapshot, and every such read is refused.

Promise (P199): "Once an `ACL` command has answered `OK`, a right that it took away cannot be used on any shard, even through a
node that was out of touch". docs/operate/security.md: "the shards refuse its requests".

Cause: the edit is confirmed once each shard's new leader and a majority enforce it (core/placement/src/user_confirmations.rs).
That stops a deposed leader only where it needs its majority or its lease, and it reads a pinned snapshot with neither."""

import os
import signal
import subprocess
import time

from rig import CONTROL, Client, Cluster, SetUpFailed, failed, judge, require, unshare

PAUSES = os.environ.get("DEFECTS_VARIANT") == "pause"


class Marked(Cluster):
    """Each node runs in a group of its own, by which the firewall knows who dialled."""

    def options(self, node):
        return {"group": 3000 + node}

    def cut(self, *pairs):
        rules = [f"meta skgid {3000 + a} tcp dport {self.peer_port(b)} ct mark set 1" for a, b in pairs]
        rules = "\n".join(["type filter hook output priority 0", *rules, "ct mark 1 drop"])
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain out {{\n{rules}\n}}\n}}\n", text=True, check=True)


def attempt(cluster, number):
    cluster.settle()
    tag, user = cluster.tags[0], f"auditor{number}"
    keys, node = [f"{tag}wallet:{it}" for it in range(20_000)], cluster.locate(tag)[1]
    others = [it for it in range(3) if it != node]
    admin, auditor = cluster.client(others[0]), Client(cluster.port + node, 3)
    admin.insist("MSET", *[word for key in keys for word in (key, "secret")])
    admin.insist("ACL", "SETUSER", user, "on", ">s3cret", "~*", "+@read")
    auditor.insist("AUTH", user, "s3cret")
    if not CONTROL:
        auditor.insist("SNAPSHOT", "BEGIN")
    cluster.cut(*[pair for other in others for pair in ((node, other), (other, node))])
    if PAUSES:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    if (reply := admin("ACL", "DELUSER", user)) != 1:
        raise SetUpFailed(f"DELUSER got {reply}")
    answered, read, last = time.monotonic(), 0, 0
    if PAUSES:
        time.sleep(3)
        auditor.send([("MGET", *keys[:100])])
        cluster.processes[node].send_signal(signal.SIGCONT)
        read = 0 if failed(values := auditor.receive()) else values.count(b"secret")
        last = time.monotonic() - answered
    while read < len(keys) and not failed(values := auditor("MGET", *keys[read : read + 100])):
        read, last = read + values.count(b"secret"), time.monotonic() - answered
    require(not read, f"the deleted user read {read} values, the last {last:.2f} s after DELUSER had answered")
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


def check():
    unshare("--net", "ip", "nft")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Marked(memory_mib=512) as cluster:
        for number in range(5):
            attempt(cluster, number)


judge(check)
