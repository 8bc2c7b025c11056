"""A cluster of each of the last two releases is upgraded by docs/runbook/upgrade.md, and then taken back by it.

On the way an operator restarts one node with the new binary while the others run, and points each release's `backup`
at the other's nodes. Each slip must be refused and leave no trace. The control makes no slip."""

import signal
import time

from releases import OfRelease, earlier, run
from rig import BINARY, CONTROL, PORT, eventually, judge, require


def sell(cluster, number):
    cluster.client().insist("TXN", f"sale-{number}", "ADD", "mint", -1, "ADD", "wallet:{ann}", 1)


def expect_sales(cluster, count):
    found = cluster.client().insist("MGET", "mint", "wallet:{ann}")
    require(found == [b"%d" % -count, b"%d" % count], f"{found} are not the coins of {count} sales")


def restart_one_too_soon(cluster, old):
    for binary in BINARY, old:
        cluster.stop(0, how=signal.SIGTERM)
        cluster.binary = binary
        cluster.start(0)
        time.sleep(3)
    require(cluster.processes[0].poll() is None, "a node that was restarted too soon cannot go back")
    eventually(40, cluster.unhealthy, "after one node has gone back")


def expect_refusal(command, cluster, name):
    done = run(command, "backup", "--to", cluster.root / name, "--host", cluster.address(0))
    require(done.returncode and "release" in done.stdout, f"the other release's backup says: {done.stdout}")


def check():
    for old in earlier("LAST_BINARY"), earlier():
        with OfRelease(old) as cluster:
            sell(cluster, 1)
            if not CONTROL:
                restart_one_too_soon(cluster, old)
                expect_refusal(BINARY, cluster, "too-new")
            way_back = cluster.root / "way-back"
            require(cluster.command("backup", "--to", way_back).returncode == 0, "the first backup failed")
            cluster.upgrade()
            sell(cluster, 2)
            expect_sales(cluster, 2)
            if not CONTROL:
                expect_refusal(old, cluster, "too-old")
            require(cluster.command("backup", "--to", cluster.root / "new").returncode == 0, "the new backup failed")
            with OfRelease(old, size=1, shards=3, port=PORT + 50) as back:
                done = back.command("restore", "--from", way_back)
                require(done.returncode == 0, f"the earlier release says: {done.stdout}")
                expect_sales(back, 1)


judge(check)
