"""As in killed_and_rebooted, but C's volume is rolled back to a snapshot, so its files do not look like a copy. A should
say DIVERGED. Every disk and message is the same as if A's last entry had never reached a disk that was rightly trusted
after a reboot, and that entry must be overwritten (journal/bug-killed-and-rebooted.md)."""

from killed_at_once import check
from rig import judge

judge(lambda: check(reboots=True, is_snapshot=True))
