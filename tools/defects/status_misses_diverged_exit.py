"""As own_disk_after_split, but the operator reads only `status`, which must say DIVERGED or SET ASIDE.

Cause: the node exits as soon as it learns that it has diverged, and tells no other node why."""

from own_disk_after_split import check
from rig import judge

judge(lambda: check(reads_log=False))
