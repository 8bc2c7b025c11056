"""As staggered_volumes, but every node is frozen while all are copied. Such copies need not serve at new addresses, since
they were not stopped cleanly. They must either hold all the coins or refuse plainly. The control stops the nodes."""

from __future__ import annotations

import signal
import time
from collections.abc import Callable

from rig import CONTROL, judge
from staggered_volumes import NODES, Copied, restore, stopped_together


def frozen_together(cluster: Copied, trade: Callable[[], None]) -> None:
    trade()
    for node in NODES:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    for node in NODES:
        cluster.copy(node)
    for node in NODES:
        cluster.processes[node].send_signal(signal.SIGCONT)
    trade()


judge(lambda: restore(stopped_together if CONTROL else frozen_together))
