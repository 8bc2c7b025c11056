"""As full_relay_forgets, but the fourth node has no HEARD when its disk is full, like one that has never been idle since the
upgrade was finalized. The script stands in for that by deleting the files, whose blocks the other program takes.
No read may miss the keys. A refusal is right.

`store_hearsay` (shell/storage/src/sync_clock.rs) makes the files only when it first needs them. In the control they are kept."""

from full_relay_forgets import check
from rig import CONTROL, judge


def delete_hearsay(volume):
    for file in [] if CONTROL else volume.glob("HEARD*"):
        file.unlink()


judge(lambda: check(delete_hearsay))
