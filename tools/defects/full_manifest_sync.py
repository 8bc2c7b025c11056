"""A lone node overwrites large values. Three times, its volume fills while the engine's options are being changed: a write
of a flush finds no space, and then so do the syncs of the manifest, as they can on a network or thin volume. The node is
then killed, and must keep all that it acknowledged. RocksDB went on reporting the write, so it seemed only to be out of
space, and was allowed to delete files that the manifest listed (journal/bugs/storage/full-manifest-sync.md)."""

from failing_syncs import overwrite_amid_failures
from rig import judge

judge(lambda: overwrite_amid_failures("full_manifest.c", rounds=3, seconds=13, timeout=2, is_killed=True))
