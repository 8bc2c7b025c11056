"""Some subscribers of node 0 stop reading, as when their machine freezes, while 100 KB messages are published.
The node closes them when its clients' memory is half used. Other clients of that node, which send blocks of 130 KB and
subscribe to another channel, may be refused for an instant, but not for seconds.
In the control the subscribers read their messages.

docs/reference/commands.md: a subscriber is closed if it leaves "far less while its node is short of memory", and
subscribers.rs: "Subscribers that do not read must not take the memory that other clients' commands need."

Cause: `close_subscriber` (core/connections/src/clients/subscribers.rs) let every subscriber linger with all of its
unsent messages, even one that is owed no reply. Their buffers double together, from under half of the budget to nearly
all of it, and `room_for_blocks` stayed at zero until they were overdue."""

import socket
import threading
import time
from collections import Counter

from rig import CONTROL, PORT, Cluster, encode, failed, judge, require

SUBSCRIBERS, MEMORY = 20, 512


def check():
    with Cluster(memory_mib=MEMORY) as cluster:
        cluster.settle()
        done, refused, times, asked = threading.Event(), Counter(), [], Counter()

        def bystander():
            client = cluster.client(0)
            while not done.wait(0.02):
                listener = cluster.client(0)
                replies = {
                    "SUBSCRIBE": listener("SUBSCRIBE", "chat"),
                    "block of 1000": client.block([("HSET", "bag", n, "x" * 100) for n in range(1000)]),
                }
                listener.close()
                for name, reply in replies.items():
                    asked[name] += 1
                    if failed(reply):
                        refused[name, reply.code] += 1
                        times.append(time.monotonic())

        def drain(subscriber):
            while subscriber.recv(1 << 20):
                pass

        subscribers = [socket.create_connection(("127.0.0.1", PORT)) for _ in range(SUBSCRIBERS)]
        for subscriber in subscribers:
            subscriber.sendall(encode(("SUBSCRIBE", "world")))
            subscriber.recv(100)
            if CONTROL:
                threading.Thread(target=drain, args=[subscriber], daemon=True).start()
        (thread := threading.Thread(target=bystander)).start()
        publisher = cluster.client(1)
        for _ in range(300):
            publisher("PUBLISH", "world", b"x" * 100_000)
            time.sleep(0.01)
        time.sleep(3)
        done.set()
        thread.join()
        span = times and times[-1] - times[0]
        require(len(times) < 10, f"for {span or 0:.1f} s, other clients were refused: {dict(refused)} of {asked['SUBSCRIBE']}")


judge(check)
