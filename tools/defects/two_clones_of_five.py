"""Among five nodes, two of one shard are stopped and their machines are cloned. The clones have the same addresses,
paths and fingerprints. They acknowledge 200 keys while the shard's third node is down. Then the old machines, which
have not rebooted, start in their place, at first out of the other nodes' reach. No read may miss those keys, the log
must say why the disks are refused, and the clones must serve the keys once they are back.
The control starts the clones again at once."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, eventually, failed, judge, require


class Cloned(Machines):
    clones = set()

    def flags(self, node):
        flags = super().flags(node)
        flags["--run-dir"] += ".clone" * (node in self.clones)
        return flags

    def put_aside(self, nodes, name):
        for node in nodes:
            shutil.copytree(self.dir(node), self.root / f"{name}{node}")

    def put_back(self, nodes, name):
        for node in nodes:
            self.roll_back_volume(node, self.root / f"{name}{node}")


def check():
    with Cloned(size=5, shards=5, memory_mib=256) as cluster:
        cluster.settle()
        tag = cluster.tags[0]
        third, *pair = cluster.locate(tag)[2]
        cluster.stop(*pair, how=signal.SIGTERM)
        cluster.put_aside(pair, "original")
        cluster.clones = set(pair)
        cluster.start(*pair)
        eventually(30, lambda: cluster.unhealthy(third), "on the clones")

        cluster.stop(third, how=signal.SIGTERM)
        keys = [f"{tag}later:{n}" for n in range(200)]
        cluster.client(pair[0]).insist("MSET", *[word for key in keys for word in (key, 1)])
        cluster.stop(*pair)

        def unserved(via):
            reply = cluster.client(via)("MGET", *keys)
            missing = 0 if failed(reply) else reply.count(None)
            require(not missing, f"a read missed {missing} of 200 acknowledged keys")
            return failed(reply) and f"a read gets {reply.code}"

        if not CONTROL:
            cluster.put_aside(pair, "clone")
            cluster.put_back(pair, "original")
            cluster.clones = set()
            others = list(cluster.processes.values())
            for process in others:
                process.send_signal(signal.SIGSTOP)
            cluster.start(*pair)
            time.sleep(3)
            unserved(pair[0])
            for process in others:
                process.send_signal(signal.SIGCONT)
            cluster.start(third)

            def is_unexplained():
                unserved(third)
                is_logged = all("has seen a later state of this disk" in cluster.log(node) for node in pair)
                is_shown = "KNOWN TO BE OLD" in cluster.status(third).get("verdict", "")
                return not (is_logged and is_shown) and "the logs and status give no reason"

            eventually(20, is_unexplained, "with the old machines running")
            cluster.stop(*pair)
            cluster.put_back(pair, "clone")
            cluster.clones = set(pair)
        cluster.start(*pair)
        eventually(30, lambda: unserved(pair[0]), "with the clones back")


judge(check)
