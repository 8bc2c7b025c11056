"""One upload that gets no answer ends a backup, though the bucket is well and would take it at once.

The bucket takes one upload of about 300 KB and never answers it, as when a NAT or a balancer forgets one connection.
It answers every other request. The backup waits about 70 seconds, and exits with status 1 without a second try. With a
file of the usual 4 MiB (KIB=5000) it first hangs for over nine minutes, as it does if the whole bucket falls silent.
f4bd482c sends the upload again after 30 seconds, and succeeds. The control answers every upload.

docs/operate/backup.md: "an upload is begun again 30 seconds after that rate would have carried it", and a backup that
is not continuous "gives up after a minute" for which the bucket is down.

The cause (shell/cli/src/backup/store.rs): `Bucket::put` puts its limit of 30 s + size / 8000 around the library's own
retries, so the library no longer tries again. `Store::retry` counts its minute from before the first try, so for any
file above 240 KB that minute is over when the first try ends.
"""

import os
import threading
import time

from bucket import Handler
from odd_buckets import Upload, bucket_with
from rig import CONTROL, Cluster, SetUpFailed, judge, require

KIB = int(os.environ.get("KIB", 300))


class ForgetsOne(Handler):
    large = []

    def do_PUT(self):
        if (size := int(self.headers["Content-Length"])) > 250_000:
            self.large.append(self.path)
            if len(self.large) == 1 and not CONTROL:
                self.rfile.read(size)
                threading.Event().wait()
        super().do_PUT()


def check():
    bucket_with(ForgetsOne)
    with Cluster(1, 1, 256) as cluster:
        client = cluster.client()
        for n in range(KIB // 10):
            client.insist("SET", f"item:{n}", os.urandom(10 << 10))
        began, backup = time.monotonic(), Upload(cluster)
        backup.wait(120 + KIB / 7)
        if not ForgetsOne.large:
            raise SetUpFailed(f"no upload was large, and the backup said {backup.last_words()!r}")
        require(
            backup.is_backed_up(),
            f"after {time.monotonic() - began:.0f} s and {ForgetsOne.large.count(ForgetsOne.large[0])} try of the upload, "
            f"the backup's status is {backup.process.poll()}, and it said {backup.last_words()!r:.250}",
        )


judge(check)
