"""As full_relay_forgets, but the fourth node cannot write HEARD when its disk is full, like one that has had no room since it
was upgraded, or whose file system copies on write. The script stands in for that by deleting the files, whose blocks the
other program takes. No read may miss the keys. A refusal is right.

`store_hearsay` (shell/storage/src/sync_clock.rs) has nowhere else to put what it has heard. The control keeps the files."""

from full_relay_forgets import check
from rig import CONTROL, judge


def delete_hearsay(volume):
    for file in [] if CONTROL else volume.glob("HEARD*"):
        file.unlink()


judge(lambda: check(delete_hearsay))
