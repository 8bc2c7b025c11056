"""A copy of one node's disk is started as a separate cluster, in order to read it. The original runs on, and its admin's
password has been changed since. `recover` on the copy used to refuse, and say to stop the original's nodes. The control keeps the password.

docs/runbook/lost-nodes.md: such a copy "serves once you have run `tallyport recover` on that separate cluster, naming all the other
nodes as lost. That does nothing to the original."

Cause: `judge` (shell/cli/src/recover/probe.rs) took any refused login for a lost member, even in a --new-cluster."""

import shutil
import time
from contextlib import ExitStack

from rig import CONTROL, PORT, judge, require
from secure import SecureCluster


def check():
    with SecureCluster(memory_mib=256) as original, ExitStack() as cleanup:
        original.settle()
        original.client().insist("SET", "wallet", 100)
        copy = cleanup.push(SecureCluster(size=1, memory_mib=256, port=PORT + 20))
        copy.certs, copy.admin, copy.tls = original.certs, original.admin, original.tls
        original.shut_down()
        shutil.copytree(original.dir(0), copy.dir(0), ignore=shutil.ignore_patterns("BALLAST"))
        original.start(0, 1, 2)
        original.settle()
        if not CONTROL:
            original.client().insist("ACL", "SETUSER", "admin", "resetpass", ">new")
        copy.start(0, extra=["--accept-partial-transactions", "--new-cluster", "copy"])
        time.sleep(3)
        lost = ",".join(it["addr"] for it in copy.status()["nodes"] if not it["up"])
        done = copy.command("recover", "--lost", lost, "--accept-data-loss", "--key-file", copy.dir(0) / "RECOVERY_KEY")
        require(done.returncode == 0, f"the copy cannot be read: {done.stdout.splitlines()[-1]}")
        require(copy.client().insist("GET", "wallet") == b"100", "the copy lacks the wallet")


judge(check)
