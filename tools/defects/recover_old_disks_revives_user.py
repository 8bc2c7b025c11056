"""A node is down while an admin is deleted. The other two are then rolled back to snapshots from before that, and know it.
Every node answers, so the remaining admin runs `recover` without --lost, as the runbook says. The deleted admin must not
be able to write afterwards.

docs/runbook/lost-nodes.md: "If no survivor can say which users have been deleted, the listing says that every user but yours is
switched off."

Cause: `Run::plan` (core/placement/src/quorum_recovery.rs:328) doubts the users only if some node is named as lost, although
`suspend_doubtful_users` would find no witness here. In the control the node is up for the deletion."""

import signal
import time

from rig import CONTROL, SetUpFailed, failed, judge, require
from secure import SecureCluster
from staggered_volumes import Copied

LEAVER = ("leaver", "s3cret")


class SecureCopied(SecureCluster, Copied):
    pass


def check():
    with SecureCopied(memory_mib=256) as cluster:
        cluster.client().insist("ACL", "SETUSER", LEAVER[0], "on", f">{LEAVER[1]}", "~*", "+@all")
        cluster.client().insist("SET", "wallet", 100)
        cluster.settle()
        cluster.stop(0, 1, how=signal.SIGINT)
        for node in 0, 1:
            cluster.copy(node)
        cluster.start(0, 1)
        time.sleep(1)
        cluster.settle()
        if not CONTROL:
            cluster.stop(2)
        cluster.client().insist("SET", "wallet", 100)
        cluster.client().insist("ACL", "DELUSER", LEAVER[0])
        time.sleep(1)
        cluster.stop(*cluster.processes)
        for node in 0, 1:
            cluster.roll_back_volume(node, cluster.root / f"copy{node}")
        cluster.start(0, 1, 2)
        time.sleep(4)
        done = cluster.command("recover", "--accept-data-loss", "--key-file", cluster.dir(2) / "RECOVERY_KEY", via=2)
        if done.returncode:
            raise SetUpFailed(f"recover said {done.stdout.strip()[-300:]!r}")
        cluster.client(2).insist("GET", "wallet")
        reply = cluster.client(2, login=LEAVER)("INCRBY", "wallet", 1000000)
        require(failed(reply), f"a deleted admin has raised a wallet to {reply}")


judge(check)
