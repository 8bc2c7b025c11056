"""One connection changes a price and announces it in a block, and then changes it again with SET and a plain PUBLISH.
Both are answered. Then a new subscriber subscribes. If the node was holding the block's message, the newcomer is given
that old price, is never given the later one, and is not closed. So the last that it hears is stale for good.
The hold comes from a third node that pauses for a second while its clients send publishing scripts on OTHER keys.
The control has no pause.

Promise: "one connection's messages in order"; a subscriber gets every message or is closed (commands.md, N12).
The build before, and 46479ff47, give the newcomer neither message.
Cause: `publish` and `pass_on` (core/connections/src/subscriptions/held.rs) give newcomers only the held messages of
transactions (`joined` is None for others), and drop a plain message with no receivers although it would queue behind them."""

import signal
import time

from rig import CONTROL, Cluster, judge, require

OTHER = "redis.call('INCR',KEYS[1]) redis.call('PUBLISH','other','x')"


def check():
    with Cluster(memory_mib=256) as cluster:
        wrong, rounds = 0, 5
        for number in range(rounds):
            cluster.settle()
            tag = next(tag for tag in cluster.tags if cluster.locate(tag)[1] != 2)
            price, shop, listener = f"{tag}price{number}", cluster.client(0), cluster.client(1, timeout=3)
            others = [cluster.client(2) for _ in range(8)]
            for client in others:
                client.send([("EVAL", OTHER, 1, tag + "visits")] * 100)
            time.sleep(0.03)
            cluster.processes[2].send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
            first = shop.block([("SET", price, "old"), ("PUBLISH", price, "old")])
            second = shop.pipeline([("SET", price, "new"), ("PUBLISH", price, "new")])
            listener("SUBSCRIBE", price)
            time.sleep(0.3)
            cluster.processes[2].send_signal(signal.SIGCONT)
            time.sleep(1.5)
            shop("PUBLISH", price, "end")
            heard = []
            while isinstance(message := listener.receive(), list) and message[2] != b"end":
                heard.append(message[2])
            wrong += isinstance(message, list) and heard == [b"old"] and first == second == ["OK", 0]
            [client.close() for client in (*others, listener)]
        require(not wrong, f"{wrong} of {rounds} new subscribers heard the old price, never the new one that the same connection published next, and stayed open")


judge(check)
