"""An operator renews a node's certificate in a folder that has `ca.crt`, `ca.key` and `admin.password`, but not `admin.hash`.
`tallyport certs` silently writes a new random password over `admin.password`, exits with 0, and advises logging in with that file.
The cluster keeps its first password, which is now nowhere, and "a lost admin password cannot be reset".

Promise (`tallyport certs --help`): "Run it again to add or renew certificates: the authority and the first admin's password are
kept." It refuses if either `ca.crt` or `ca.key` is missing.

Cause: `open_authority` (shell/cli/src/certs.rs) looks only for `admin.hash`, and then truncates both files. It could refuse, or
hash the password that is there. The control leaves `admin.hash` in place."""

import subprocess

from rig import BINARY, CONTROL, judge, require
from secure import SecureCluster


def check():
    with SecureCluster(1, 2, 512) as cluster:
        if not CONTROL:
            (cluster.certs / "admin.hash").unlink()
        renewal = subprocess.run([BINARY, "certs", "--dir", cluster.certs], capture_output=True)
        done = cluster.command("status")
        require(done.returncode == 0, f"certs exited with {renewal.returncode}, and status then said: {done.stdout.strip()[:90]}")


judge(check)
