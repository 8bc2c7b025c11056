"""An operator makes a folder in a bucket's web console, which stores an empty object under the folder's name, and
backs up into it. The backup must take it for empty. In the control nobody makes the folder.

docs/operate/backup.md: a backup goes to a new or empty place.

Cause: that object was counted as a file of the folder."""

from __future__ import annotations

from bucket import Handler
from odd_buckets import Upload, bucket_with
from rig import CONTROL, Cluster, judge, require


def check() -> None:
    bucket = bucket_with(Handler)
    if not CONTROL:
        bucket.objects["/backups/monday/"] = b""
    with Cluster(size=1, memory_mib=256) as cluster:
        cluster.client().insist("SET", "sword", "ann")
        backup = Upload(cluster)
        backup.wait(80)
        require(backup.is_backed_up(), f"the backup said {backup.last_words()!r:.200}")


judge(check)
