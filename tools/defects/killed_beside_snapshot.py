"""As in killed_and_rebooted, but C's volume is rolled back to a snapshot, so its files do not look like a copy. Every
disk and message is the same as if A's last entry had never reached a disk that was rightly trusted after a reboot, so A
may rejoin in place of saying DIVERGED. But then it must keep the key and its value, and status and a metric must say so
(journal/bugs/old-disks/killed-and-rebooted.md)."""

from killed_at_once import check
from rig import judge

judge(lambda: check(reboots=True, is_snapshot=True))
