"""As recover_old_disks_revives_user, but the two nodes get copies of their files back after a reboot, so they know only that they
are copies. The third was down while an admin was deleted. After `recover` has rebuilt the map, that admin must not be able to
write. The control has no reboot, so the two know that their files are old.

docs/runbook/lost-nodes.md promises that the other users are switched off if no verified or trusted disk can say who was deleted."""

import shutil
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
        cluster.stop(2)
        cluster.client().insist("SET", "wallet", 100)
        cluster.client().insist("ACL", "DELUSER", LEAVER[0])
        time.sleep(1)
        (cluster.stop if CONTROL else cluster.switch_off)(*cluster.processes)
        for node in 0, 1:
            shutil.rmtree(cluster.dir(node))
            shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
        cluster.start(0, 1, 2)
        time.sleep(4)
        done = cluster.command("recover", "--accept-data-loss", "--key-file", cluster.dir(2) / "RECOVERY_KEY", via=2)
        if done.returncode:
            raise SetUpFailed(f"recover said {done.stdout.strip()[-300:]!r}")
        cluster.client(2).insist("GET", "wallet")
        reply = cluster.client(2, login=LEAVER)("INCRBY", "wallet", 1000000)
        require(failed(reply), f"a deleted admin has raised a wallet to {reply}")


judge(check)
