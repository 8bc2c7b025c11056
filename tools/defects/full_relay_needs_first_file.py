"""As full_relay_forgets, but the fourth node's disk fills before it has first had anything to put in HEARD, like that of a node
which has never been idle since the upgrade was finalized. It starts without the files, as on a directory of f4bd482c, and the
other nodes are paused until its disk is full. No read may miss the keys. A refusal is right.

`store_hearsay` (shell/storage/src/sync_clock.rs) made the files only when it first needed them. In the control they are kept."""

import shutil
import signal
from collections.abc import Iterator
from contextlib import contextmanager

from bare_relay import RELAY, BareRelay
from full_relay_forgets import check
from rig import CONTROL, judge
from standbys import set_up


@contextmanager
def without_news(cluster: BareRelay) -> Iterator[None]:
    volume = cluster.dir(RELAY)
    cluster.stop(RELAY, how=signal.SIGTERM)
    for file in [] if CONTROL else volume.glob("HEARD*"):
        file.unlink()
    for node in cluster.pair:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    cluster.start(RELAY)
    cluster.writer.insist("PING")
    yield
    if not CONTROL:
        # The node gives up its ballast, and the other program takes that too.
        set_up(30, lambda: ((volume / "BALLAST").exists() or shutil.disk_usage(volume).free) and "there is room", "filling the disk")
    for node in cluster.pair:
        cluster.processes[node].send_signal(signal.SIGCONT)


judge(lambda: check(while_filling=without_news))
