"""Trades run between two shards while one of them splits. Its leader logs the cut, which reaches no follower. Its successor resolves
the open intents and copies again. The two other nodes are then lost, and `recover` goes on from the first leader. A trade that was
acknowledged before the successor was elected has its intent in the survivor's log, and its commit too, so it must be whole.

docs/guarantees.md: "A committed transaction is completed if all of its intents survive."

The cut moved the open intents into the row of the handover, where the audit did not look, so it revived no commit. The new shard then
got those intents, found that their anchor had forgotten them, and aborted them. The control loses no message."""

from __future__ import annotations

import itertools
import time
from binascii import crc_hqx

from far_links import spawn
from rig import CONTROL, SetUpFailed, at_once, failed, judge, require
from stranded_cuts import NODES, Stranding

MOVING = next(f"{{u{n}}}" for n in range(99) if 4096 <= crc_hqx(b"u%d" % n, 0) % 16384 < 8192)


def elections(cluster: Stranding) -> int:
    return sum(cluster.log(node).count("elected leader of shard 0 ") for node in NODES)


def trade_until_cut(cluster: Stranding) -> list[str]:
    """Returns the names of the trades that must be whole."""
    other, terms, acknowledged = cluster.tags[1], elections(cluster), []
    end = time.monotonic() + (10 if CONTROL else 120)

    def trade(trader: int) -> None:
        client = cluster.client(trader % 3, 4)
        for number in itertools.takewhile(lambda _: not cluster.cutters and time.monotonic() < end, itertools.count()):
            name = f"{trader}:{number};"
            reply = client("TXN", f"{other}id{name}", "ADD", other + name, -1, "ADD", MOVING + name, 1)
            if not failed(reply) and reply[0] == b"committed" and (not cluster.cutters or elections(cluster) == terms):
                acknowledged.append(name)

    spawn(lambda: cluster.command("split", "--key", MOVING, timeout=10))
    at_once(trade, range(24))
    while len(cluster.cutters) < 2 and not CONTROL:
        if time.monotonic() > end:
            raise SetUpFailed(f"the proxies saw {len(cluster.cutters)} cuts")
        time.sleep(0.05)
    return acknowledged


def check() -> None:
    with Stranding(shards=2, memory_mib=256) as cluster:
        cluster.settle()
        cluster.fill()
        if not CONTROL:
            cluster.watch_for_cuts()
        other, names = cluster.tags[1], trade_until_cut(cluster)
        for _ in range(150):  # The anchor forgets the commits whose intents are resolved.
            cluster.client()("INCR", other + "later")
            time.sleep(0.1)
        survivor = 0 if CONTROL else cluster.cutters[0]
        cluster.recover_from(survivor)
        time.sleep(3)
        paid, got = (cluster.client(survivor).insist("MGET", *[tag + name for name in names]) for tag in (other, MOVING))
        torn = sum(pair != (b"-1", b"1") for pair in zip(paid, got, strict=True))
        require(not torn, f"{torn} acknowledged trades are not whole ({paid.count(None)} unpaid, {got.count(None)} undelivered)")


judge(check)
