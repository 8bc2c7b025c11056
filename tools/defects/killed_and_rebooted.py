"""As in killed_at_once, but C's machine has rebooted too, so nothing knows that its disk is old. A should say
DIVERGED. Every disk and message is the same as if A's last entry had never reached a disk that was rightly trusted,
and that entry must be overwritten (journal/bug-killed-and-rebooted.md)."""

from killed_at_once import check
from rig import judge

judge(lambda: check(reboots=True))
