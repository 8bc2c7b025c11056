"""After a power cut, three of four nodes are started on old volumes by mistake. The fourth boots a little later on its own, and
refuses them. No client is connected. The operator stops the nodes and attaches the right volumes, as
docs/runbook/moves-and-copies.md says. Every shard must then serve, since every disk has all that was acknowledged.

The three have elected leaders in the groups that they hold alone, which gave them new counts. The fourth hears those while it holds
back, and stores them in HEARD (`store_hearsay` in shell/storage/src/sync_clock.rs). It then tells the right disks that they have
lost writes, and every shard and the map wait for `trust-disk`. This widens own-disks-called-old. In the control all four start together."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, SetUpFailed, eventually, judge

EVERYONE, WRONG = range(4), range(1, 4)


def check():
    with Machines(size=4, shards=3, memory_mib=256) as cluster:

        def copy(name):
            for node in WRONG:
                shutil.copytree(cluster.dir(node), cluster.root / f"{name}{node}", ignore=shutil.ignore_patterns("BALLAST"))

        def attach(name):
            for node in WRONG:
                cluster.roll_back_volume(node, cluster.root / f"{name}{node}")

        cluster.settle()
        cluster.shut_down()
        copy("old")
        cluster.start(*EVERYONE)
        cluster.client().insist("MSET", *[word for tag in cluster.tags for word in (tag, 1)])
        cluster.settle()
        cluster.switch_off(*EVERYONE)
        copy("own")
        attach("old")
        cluster.start(*WRONG)
        time.sleep(0 if CONTROL else 3)
        cluster.start(0)
        time.sleep(4)
        if "DIFFERENT MOMENTS" not in cluster.status().get("verdict", ""):
            raise SetUpFailed("the old volumes were not refused")
        cluster.switch_off(*EVERYONE, how=signal.SIGTERM)
        attach("own")
        cluster.start(*EVERYONE)
        eventually(20, cluster.stuck_shards, "with the right volumes attached")


judge(check)
