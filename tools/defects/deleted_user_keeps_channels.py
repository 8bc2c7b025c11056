"""A node is paused for about a second, and meanwhile `ACL DELUSER` is acknowledged through another. Only after that
does the deleted user send `PUBLISH` to the paused node, and the admin publish a secret. When the node wakes, the
deleted user's message reaches subscribers on healthy nodes, and its own subscription is given the secret.

Promise (P97, P170; docs/operate/security.md): once `ACL` has answered, no node or open connection can use a revoked
right, since the others "refuse the requests of a node with older users". A subscriber that loses its right is closed.

Cause: `UsersFence::rejects` (core/node/src/users_fence.rs) fences messages for shards and the planner, and lets those
of pub/sub through. Nor does a node hold back a message that comes with a later edition of the users than its own.
The control pauses no node."""

import signal
import time

from rig import CONTROL, Cluster, judge, require


def attempt(cluster):
    """Returns what the deleted user could still do."""
    cluster.settle()
    admin = cluster.client()
    admin.insist("ACL", "SETUSER", "mal", "on", ">secret", "&*", "+@read", "+@write")
    forger, spy, game = cluster.client(2), cluster.client(2, timeout=2), cluster.client(1, timeout=2)
    for client in forger, spy:
        client.insist("AUTH", "mal", "secret")
    spy("SUBSCRIBE", "gift-codes")
    game("SUBSCRIBE", "orders")
    time.sleep(0.3)

    if not CONTROL:
        cluster.processes[2].send_signal(signal.SIGSTOP)
    admin.insist("ACL", "DELUSER", "mal")
    forger.send([("PUBLISH", "orders", "pay mal")])
    admin.send([("PUBLISH", "gift-codes", "1234")])
    time.sleep(0.05)
    cluster.processes[2].send_signal(signal.SIGCONT)
    deeds = {
        "published to a subscriber on a healthy node": game.receive() == [b"message", b"orders", b"pay mal"],
        "got a message that was published later": spy.receive() == [b"message", b"gift-codes", b"1234"],
    }
    for client in forger, spy, game:
        client.close()
    return {deed for deed, is_done in deeds.items() if is_done}


def check():
    with Cluster(shards=3, memory_mib=512) as cluster:
        deeds = set()
        for _ in range(5):
            deeds |= attempt(cluster) if len(deeds) < 2 else set()
        require(not deeds, f"after its deletion was acknowledged, a user {', and '.join(sorted(deeds))}")


judge(check)
