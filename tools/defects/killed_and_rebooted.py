"""As in killed_at_once, but C's machine has rebooted too, so nothing knows that its disk is old. A should say
DIVERGED. It let its last entry be overwritten, although C could tell that its files were a copy
(journal/bugs/old-disks/killed-and-rebooted.md)."""

from killed_at_once import check
from rig import judge

judge(lambda: check(reboots=True))
