"""Three nodes run on two hosts, and all clocks are right. The node that has a host to itself dies. The other two are every
shard's majority, and `status` says that all shards serve. But SET EX, EXPIRE and TTL get UNAVAILABLE for as long as it is
away, and a lock whose time has come can be neither read nor taken. The previous release serves them all.

Promise 4 (P6-P9): every shard with a majority keeps serving, each key. docs/internals/time.md excuses a node that "can
read no other clock", so this may be meant, but it is new for these clusters, and a cluster wholly on one host does serve.

Cause: a node on the same machine is no witness (core/node/src/wall_clocks.rs, `count`) and does not answer a coordinator
(`answer`). The fallback for companions covers only the dating of commits. In the control each node has its own host."""

import time

from rig import CONTROL, Cluster, at_once, brief, eventually, failed, judge


class TwoHosts(Cluster):
    def peer(self, node):
        return f"127.0.0.{1 + (node if CONTROL else node // 2)}:{self.peer_port(node)}"

    def flags(self, node):
        return {**super().flags(node), "--peer-listen": self.peer(node), "--join": ",".join(map(self.peer, range(self.size)))}


def check():
    with TwoHosts(memory_mib=256) as cluster:
        cluster.settle()
        for key in ("lock", "other lock", "third lock"):
            cluster.client().insist("SET", key, 1, "EX", 5)
        cluster.client().insist("SET", "session", 1, "EX", 3600)
        cluster.stop(2)
        time.sleep(6)
        commands = [("SETEX", "new", 60, 1), ("EXPIRE", "session", 3600), ("TTL", "session")]
        commands += [("GET", "lock"), ("SETNX", "other lock", 2), ("DEL", "third lock"), ("DBSIZE",), ("SCAN", 0)]

        def refusals():
            replies = at_once(lambda it: cluster.client()(*it), commands)
            return ", ".join(f"{it[0]} gets {brief(reply)}" for it, reply in zip(commands, replies, strict=False) if failed(reply))

        eventually(20, refusals, f"beside '{cluster.status().get('verdict')}'")


judge(check)
