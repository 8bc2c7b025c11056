"""A node is paused while an admin is deleted through another, which answers OK. Only then does the
deleted admin send the paused node the request of `tallyport trust-disk`, which can lose acknowledged
writes. The node goes on a moment later, beside two that know of the deletion, and must refuse. It
carried the request out at once, by the users that it had when it was paused (core/placement/src/agent.rs)."""

import signal
import time

from rig import CONTROL, judge, require
from secure import SecureCluster

LEAVER = ("leaver", "s3cret")


def check():
    with SecureCluster() as cluster:
        cluster.settle()
        admin = cluster.client()
        for _ in range(3):
            admin.insist("ACL", "SETUSER", LEAVER[0], "on", f">{LEAVER[1]}", "~*", "+@all")
            time.sleep(1)
            leaver = cluster.client(2, login=LEAVER)
            leaver.insist("PING")

            if not CONTROL:
                cluster.processes[2].send_signal(signal.SIGSTOP)
            admin.insist("ACL", "DELUSER", LEAVER[0])
            leaver.send([("TALLYPORT", "TRUST-DISK")])
            time.sleep(0.2)
            cluster.processes[2].send_signal(signal.SIGCONT)
            require("DiskTrusted" not in str(leaver.receive()), "a deleted admin had a disk trusted")

        cluster.stop(0, 1)
        done = cluster.command("trust-disk", via=2)
        require(done.returncode == 0, f"with no majority, an admin got {done.stdout.strip()[-100:]!r}")


judge(check)
