"""As in killed_at_once, but C's machine has rebooted too, so nothing knows that its disk is old. A must set its
last write aside, and `status` must say so. It once let that entry be overwritten in silence
(journal/bugs/old-disks/killed-and-rebooted.md)."""

from killed_at_once import check
from rig import judge

judge(lambda: check(reboots=True))
