"""A bucket answers one plain upload of a backup with 409, as S3 does while another operation on that object is under
way. The backup must try again. In the control the bucket refuses nothing.

docs/operate/backup.md: only a refusal that waiting cannot cure ends a backup.

Cause: the library calls every 409 `AlreadyExists`, and only its generic errors were taken for outages."""

from __future__ import annotations

from bucket import Handler
from odd_buckets import Upload, bucket_with
from rig import CONTROL, Cluster, SetUpFailed, judge, require


class Conflicting(Handler):
    has_refused = CONTROL

    def do_PUT(self) -> None:
        if Conflicting.has_refused or "If-Match" in self.headers or "If-None-Match" in self.headers:
            return super().do_PUT()
        Conflicting.has_refused = True
        self.rfile.read(int(self.headers["Content-Length"]))
        return self.answer(409, b"<Error><Code>OperationAborted</Code></Error>")


def check() -> None:
    bucket_with(Conflicting)
    with Cluster(size=1, memory_mib=256) as cluster:
        cluster.client().insist("SET", "sword", "ann")
        backup = Upload(cluster)
        backup.wait(80)
        if not Conflicting.has_refused:
            raise SetUpFailed("no upload was plain")
        require(backup.is_backed_up(), f"the backup said {backup.last_words()!r:.200}")


judge(check)
