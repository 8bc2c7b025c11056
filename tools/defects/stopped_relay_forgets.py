"""As relay_without_replicas, but the fourth node loses no power. It gets SIGTERM just after the last write, stops cleanly, and is
restarted. Meanwhile two nodes of the shard reboot on snapshots. No read may miss the keys. A refusal is right.

docs/guarantees.md: if a majority is old, "Tallyport refuses wherever a node that it can reach can tell".

`Maintenance::work` (shell/storage/src/maintenance.rs) only flushed when the disk closed, and did not store the hearsay. The stop
takes under half a second, and a look for news may be a second away. In the control the signal comes two seconds later."""

import signal
import time

from bare_relay import RELAY, BareRelay
from rig import CONTROL, judge


def check():
    with BareRelay() as cluster:
        cluster.add_relay()
        cluster.writer.insist("SET", "earlier", 1)
        # What follows should fall just after a look that has stored something.
        time.sleep(2)
        cluster.writer.insist("SET", "earlier", 2)
        heard, since, deadline = cluster.dir(RELAY) / "HEARD.copy", time.time(), time.monotonic() + 2
        while time.monotonic() < deadline and not (heard.exists() and heard.stat().st_mtime > since):
            time.sleep(0.01)
        cluster.write_after_snapshots()
        time.sleep(2 if CONTROL else 0)
        cluster.stop(RELAY, how=signal.SIGTERM)
        cluster.switch_off(*cluster.pair)
        cluster.require_no_loss_on_snapshots(RELAY)


judge(check)
