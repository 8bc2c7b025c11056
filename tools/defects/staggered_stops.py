"""As staggered_volumes, but each node is stopped for its copy, and is started again before the next.
Copies that are made once every node has stopped must serve, and the control makes only those."""

from __future__ import annotations

import signal
from collections.abc import Callable

from rig import judge
from staggered_volumes import NODES, Copied, restore_each


def stopped_in_turn(cluster: Copied, trade: Callable[[], None]) -> None:
    for node in NODES:
        trade()
        cluster.stop(node, how=signal.SIGTERM)
        cluster.copy(node)
        cluster.start(node)


judge(lambda: restore_each(stopped_in_turn))
