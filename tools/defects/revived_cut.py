"""A shard's leader logs the last step of a split, which reaches no follower. Its successor begins the copy again. The shard is then
rebuilt from the first leader's log: by `recover`, by `trust-disk` beside an old disk, and by `recover` after an earlier rebuild.
Every key from before the split must be served, and counted once.

docs/runbook/lost-nodes.md: `recover` "rebuilds each shard that has lost its majority from its most up-to-date surviving replica".

The cut deleted the parent's rows (core/shard/src/split/parent.rs:341), and the new shard ignored a handover that was older than its
copy (core/shard/src/split/child.rs:113). The proxies lose shard 0's Raft messages to and from each node that has logged a cut. They
spell out bytes of the formats, so the set-up fails if they see none. The control loses no message."""

from __future__ import annotations

import signal
import time
from collections.abc import Callable

from rig import CONTROL, PORT, SetUpFailed, at_once, judge, require
from stranded_cuts import NODES, Stranding


def one_recovery(cluster: Stranding, first: int, second: int, third: int) -> None:
    cluster.recover_from(first)


def an_old_disk(cluster: Stranding, first: int, second: int, third: int) -> None:
    cluster.switch_off(*NODES)
    cluster.ids = {}
    cluster.roll_back_volume(third, cluster.root / f"copy{third}")
    cluster.trust(first, third)


def two_rebuilds(cluster: Stranding, first: int, second: int, third: int) -> None:
    """The copy that follows the first rebuild stalls after its first entry."""
    cluster.switch_off(*NODES)
    cluster.awaits_new_copy = True
    cluster.start(first, third)
    time.sleep(2)
    cluster.recover_without([second], via=third)
    end = time.monotonic() + 60
    while not (cluster.has_new_copy or CONTROL):
        if time.monotonic() > end:
            raise SetUpFailed("the rebuilt shard began no copy")
        time.sleep(0.1)
    time.sleep(0.5)
    cluster.recover_from(first)


def attempt(place: int, rebuild: Callable[[Stranding, int, int, int], None]) -> str | None:
    with Stranding(shards=1, memory_mib=256, port=PORT + 30 * place) as cluster:
        cluster.write_sample()
        cluster.fill()
        cluster.stop(*NODES, how=signal.SIGINT)
        for node in NODES:
            cluster.copy(node)
        cluster.start(*NODES)
        time.sleep(1)
        cluster.settle()
        first, second, third = cluster.strand_cuts()
        rebuild(cluster, first, second, third)
        end = time.monotonic() + 30
        while complaint := cluster.unserved(first):
            if time.monotonic() > end:
                return f"after {rebuild.__name__}, {complaint}, and status says {cluster.status(first)['verdict']:.30}"
        count = cluster.client(first).insist("DBSIZE")
        return None if count == len(cluster.client(first).insist("KEYS", "*")) else f"after {rebuild.__name__}, DBSIZE is {count}"


def check() -> None:
    seen = at_once(lambda case: attempt(*case), enumerate((one_recovery, an_old_disk, two_rebuilds)))
    require(not any(seen), "; ".join(filter(None, seen)))


judge(check)
