"""A publisher and a subscriber both use node 0, and the subscriber connects again at once if it is closed. Some other
program has published one message through node 2, a second before that node gets a planned restart, by SIGTERM.
The subscriber must not be closed, and must get every message, as on 0.2.0. Instead it is closed, as is every other
subscriber of the cluster, and misses what is published until it is back. In the control nobody has published through
node 2. This is planned_stop_freezes_fair_lock.py without Java.

P65, docs/scaling.md: "Clients of other nodes get no errors because of" a SIGTERM.

Cause: a node that stops in good order does not tell the others that its last round was delivered, so they take it for a
publisher that died with messages (`check_senders` in core/node/src/pubsub/receiver.rs)."""

import signal
import threading
import time

from rig import CONTROL, Cluster, failed, judge, require


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        heard, closings, subscribed = set(), [], threading.Event()

        def listen():
            while not failed((subscriber := cluster.client(0, 60))("SUBSCRIBE", "prices")):
                subscribed.set()
                while not failed(message := subscriber.receive()):
                    heard.add(int(message[2]))
                closings.append(time.monotonic())

        def restart():
            time.sleep(1)
            cluster.stop(2, how=signal.SIGTERM)
            cluster.start(2)

        threading.Thread(target=listen, daemon=True).start()
        subscribed.wait(10)
        if not CONTROL:
            cluster.client(2).insist("PUBLISH", "news", "hello")
        (operator := threading.Thread(target=restart)).start()
        publisher, sent, number, end = cluster.client(0), set(), 0, time.monotonic() + 12
        while time.monotonic() < end:
            number += 1
            if not failed(publisher("PUBLISH", "prices", number)):
                sent.add(number)
        operator.join()
        end = time.monotonic() + 10
        while not closings and not sent <= heard and time.monotonic() < end:
            time.sleep(0.1)
        require(
            not closings and sent <= heard,
            f"a planned restart of another node closed the subscriber {len(closings)} times, "
            f"and it missed {len(sent - heard)} of {len(sent)} messages",
        )


judge(check)
