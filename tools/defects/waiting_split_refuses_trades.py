"""A shard loses two nodes while trades that it anchors are being decided, so a few of those stay open on a healthy shard.
That one is then told to split. Trades of other keys, all on healthy shards, must go on being served (P6, P59 and P187).

The cause: an open intent on both halves holds up the cut, and `advance_transfer` (core/shard/src/split/parent.rs) then
refuses new transactions on both halves for periods that double up to 1.28 s, again and again, although this intent is
known to be stuck and cannot drain. A coordinator's pause after `Busy` grows to one and a half times its wait so far
(`handle_refusal`), so its next try can fall after its deadline.

In the control no split is asked for.
"""

import itertools
import signal
import threading
import time
from collections import Counter

from rig import CONTROL, Cluster, SetUpFailed, at_once, brief, failed, judge, require, slot

SHARDS = 6


def tag_near(wanted: int) -> str:
    tags = (f"t{n}" for n in itertools.count())
    return next(f"{{{tag}}}" for tag in tags if abs(slot(tag) - wanted) < 50)


def check() -> None:
    with Cluster(size=6, shards=SHARDS, memory_mib=256) as cluster:
        cluster.settle()
        width = 16384 // SHARDS
        halves = [(tag_near(n * width + 200), tag_near((n + 1) * width - 200)) for n in range(SHARDS)]
        low, high = halves[0]
        _, _, healthy = cluster.locate(low)
        for anchor, _ in halves[1:]:
            _, leader, nodes = cluster.locate(anchor)
            doomed = [node for node in nodes if node != leader]
            if not set(doomed) & set(healthy):
                break
        else:
            raise SetUpFailed("every shard shares its followers with the first")
        via = healthy[0]
        third = next(tag for tag, _ in halves[1:] if not set(cluster.locate(tag)[2]) & set(doomed))

        lost = threading.Event()

        def trade(n):
            client = cluster.client(via)
            for serial in itertools.count():
                keys = [f"{low}open{n}", f"{high}open{n}"]
                client("TXN", f"{anchor}{n}:{serial}", "SET", keys[0], 1, "SET", keys[1], 1, "SET", f"{anchor}{n}", "x" * 500)
                if lost.is_set():
                    return failed(client("MSET", keys[0], 2, keys[1], 2))

        def lose():
            # Their leader cannot tell that they are gone, so it logs the decisions that come meanwhile.
            for node in doomed:
                cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            cluster.stop(*doomed, how=signal.SIGKILL)
            lost.set()

        threading.Timer(1, lose).start()
        if not any(at_once(trade, range(16))):
            raise SetUpFailed("no trade has stayed open")
        if not CONTROL:
            cluster.command("split", "--key", low, via=via, timeout=2)

        end, errors, waits = time.monotonic() + 45, Counter(), []

        def others(n):
            client = cluster.client(via)
            time.sleep(n / 100)
            while time.monotonic() < end:
                began, name = time.monotonic(), f"other{n}"
                payment = ("ADD", low + name, -1, "ADD", high + name, 1)
                reply = client("TXN", f"{third}{name}:{began}", *payment, "SET", third + name, "x" * 500)
                waits.append(time.monotonic() - began)
                errors.update([brief(reply)] if failed(reply) else [])
                time.sleep(0.2)

        at_once(others, range(20))
        slow = sum(wait > 1 for wait in waits)
        require(not errors, f"of {len(waits)} trades on healthy shards, {dict(errors)} were refused and {slow} took over 1 s")


if __name__ == "__main__":
    judge(check)
