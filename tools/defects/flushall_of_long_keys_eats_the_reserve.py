"""Small disks fill with strings whose keys have 180 bytes, and the operator sends one `FLUSHALL`. Reads and deletes must go on,
and the space must come back (P77, N22). Instead the one request takes the whole reserve.

Cause: `admit_to_log` (core/shard/src/limits/full_disk.rs) admits the first request of an entry whatever its size, and each name is
logged twice, in the intent and in its commit. The control deletes the same keys 100 to a `DEL`."""

import hashlib
import os

from flushall_eats_the_reserve import VOLUME_MIB, check
from rig import judge


def write(n):
    return ("SET", hashlib.shake_128(str(n).encode()).hexdigest(90), os.urandom(VOLUME_MIB * 17))


judge(lambda: check(write))
