"""A lone node overwrites large values. Four times, a sync of the engine's manifest hangs and fails just after a start, and
the node is started again. It must keep all that it acknowledged. A change of options made RocksDB forget that
the manifest might list the newest files, and it deleted them (journal/bugs/storage/failed-manifest-sync.md)."""

from failing_syncs import overwrite_amid_failures
from rig import judge

judge(lambda: overwrite_amid_failures("failing_manifest.c", rounds=4, seconds=6, timeout=10, is_killed=False))
