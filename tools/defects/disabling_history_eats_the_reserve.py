"""History is on, three small disks fill, and 300,000 sessions expire. The operator disables history, which lets go of all the expiries
that were held back. Reads and deletes must still be served (P77; journal/bugs/storage/mass-expiry-eats-the-reserve.md).
The control leaves history on."""

import time

from mass_expiry_eats_the_reserve import Sessions
from rig import CONTROL, judge, unshare


def check() -> None:
    unshare("--mount", "mount")
    with Sessions(shards=3, memory_mib=256) as cluster:
        cluster.fill_until_sessions_end(has_history=True)
        time.sleep(12)
        if not CONTROL:
            cluster.client().insist("HISTORY", "DISABLE")
        cluster.require_service_after(25)


judge(check)
