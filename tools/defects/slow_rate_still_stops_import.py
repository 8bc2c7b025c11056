"""An import of 600 keys by a user with `rate=5` copies all, and then fails after a minute of steady progress in verifying.
It fails the same way each time. The control has `rate=20`.

Promise: an import under a rate ends (security.md, import.md, P180).
Cause: `insist_on_all` now keeps its progress, but `send_until_final` still has one deadline of 60 s for the pipeline
of 500 reads, which progress does not renew. So any rate under about 9 a second for each node that it uses fails."""

import os
import subprocess

from old_redis import Redis
from rig import BINARY, CONTROL, PORT, Cluster, judge, require


def check():
    with Cluster(memory_mib=256) as cluster, Redis(PORT + 40) as redis:
        redis("MSET", *[word for n in range(600) for word in (f"wallet:{n}", n)])
        cluster.client().insist("ACL", "SETUSER", "jobs", "on", ">secret", "~*", "+@read", "+@write", f"rate={20 if CONTROL else 5}")
        line = [BINARY, "import", "--host", cluster.address(0), "--from", redis.url(), "--user", "jobs"]
        done = subprocess.run(line, env={**os.environ, "TALLYPORT_PASSWORD": "secret"}, capture_output=True, text=True)
        require(done.returncode == 0, f"the import failed: {done.stderr.strip()[-200:]}")


judge(check)
