"""As in late_bursts.py, three thousand connections each send a burst, but the node is paused meanwhile. Once
it runs again, it must answer every request within 3 seconds of reading it (docs/guarantees.md).
Stale input was exempt from the small reads (`Clients::read` in core/connections/src/clients.rs), so the node read
all of it at once. The control has thirty connections."""

import signal
import time

from late_bursts import check
from rig import judge


def send_during_a_pause(cluster, send):
    cluster.processes[0].send_signal(signal.SIGSTOP)
    send()
    time.sleep(3)
    cluster.processes[0].send_signal(signal.SIGCONT)


judge(lambda: check(send_during_a_pause))
