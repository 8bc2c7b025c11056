"""A subscriber of one node misses a message in two ways, and must be closed each time.

First a block that publishes gets UNKNOWN, because its shard's followers are paused, and may commit when they return.
Then the same happens to a block whose node is killed before it has answered, while the shard's leader lives.

docs/reference/commands.md: a subscriber that may have missed a message is closed. In the control nothing fails."""

import signal
import time

from rig import CONTROL, Broken, Cluster, SetUpFailed, failed, judge, unsure


def sell(cluster, key, kills_publisher):
    """Returns whether the block may have committed, as far as its client knows."""
    cluster.settle()
    _, leader, holders = cluster.locate(key)
    near, far = (node for node in range(5) if node not in holders)
    followers = [] if CONTROL else [cluster.processes[node] for node in holders if node != leader]
    publisher, subscriber, witness = cluster.client(near), cluster.client(far), cluster.client(far)
    subscriber("SUBSCRIBE", key)
    publisher.insist("SET", key, "for sale")
    publisher.insist("PUBSUB", "NUMSUB", key)
    for follower in followers:
        follower.send_signal(signal.SIGSTOP)
    publisher.send([("MULTI",), ("SET", key, "sold"), ("PUBLISH", key, "sold"), ("EXEC",)])
    if kills_publisher and not CONTROL:
        time.sleep(1.2)
        cluster.processes[near].kill()
    reply = [publisher.receive() for _ in range(4)][-1]
    for follower in followers:
        follower.send_signal(signal.SIGCONT)
    if failed(reply) and not unsure(reply):
        return False

    subscriber.socket.settimeout(30)
    try:
        subscriber.socket.recv(1)
    except TimeoutError:
        state = witness.insist("GET", key).decode()
        raise Broken(f"{key} is {state}, and its subscriber is neither sent the message nor closed") from None
    except ConnectionError:
        pass
    return True


def check():
    with Cluster(size=5, shards=5, memory_mib=256) as cluster:
        if not any(sell(cluster, f"in-doubt-{attempt}", False) for attempt in range(5)):
            raise SetUpFailed("every block was refused")
        sell(cluster, "orphaned", True)


judge(check)
