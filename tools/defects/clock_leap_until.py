"""A leader's time counter leaps by 1.4 s, which takes both of its clocks forward, while trades commit under a continuous
backup. A restore to a time within the leap must hold every trade that was acknowledged 150 ms before it, or be refused
and name times that are accepted (docs/guarantees.md: no commit is left out of --until because one clock is wrong).

A node carries its readings of other clocks forward by the clocks that leapt (core/model/src/types/wall_time.rs), so
they seem to confirm its dates until the next answer comes. This is a race. The control leaves the counter alone."""

import re
import signal
import time
from datetime import datetime, timezone

from backups import Backup, check_backup
from rig import CONTROL, PORT, Cluster, judge, require
from wrong_clock import RacingCluster


def restored(backup, until):
    with Cluster(size=1, memory_mib=512, port=PORT + 20) as new:
        done = new.command("restore", "--from", backup.folder, "--until", until)
        require(done.returncode == 0, f"a restore to {until} failed: {done.stdout.strip()}")
        return sum(int(new.client().insist("GET", tag + "wallet") or 0) for tag in new.tags)


def check():
    with RacingCluster(memory_mib=512) as cluster:
        backup = Backup(cluster, "--follow", via=1).await_snapshot()
        client, acknowledged, leaps = cluster.client(1), [], []

        def trade(tag, seconds):
            end = time.time() + seconds
            while time.time() < end:
                client.insist("TXN", f"{tag}{len(acknowledged)}", "ADD", tag + "wallet", 1)
                acknowledged.append(time.time())
                time.sleep(0.01)

        for attempt in range(1, 5):
            tag = cluster.tag_led_by_node_0()
            trade(tag, 1)
            (cluster.root / "next").write_text(f"+{0 if CONTROL else 1.4 * attempt:.1f}")
            (cluster.root / "next").replace(cluster.root / "clock")
            leaps.append(time.time())
            trade(tag, 2.1)
        time.sleep(4)
        cluster.stop(backup.output.name, how=signal.SIGINT)
        cluster.shut_down()

        for leap in leaps:
            times = [datetime.fromtimestamp(leap + 1, timezone.utc).isoformat(timespec="milliseconds")]
            checked = check_backup(backup.folder, "--until", times[0])
            if checked.returncode != 0:
                times = re.findall(r"[-\d]+T[:.\d]+Z", checked.stdout.partition("such as")[2])
                require(times and not CONTROL, f"restore said: {checked.stdout.strip()}")
            for until in times:
                moment = datetime.fromisoformat(until.replace("Z", "+00:00")).timestamp()
                found, due = restored(backup, until), sum(it < moment - 0.15 for it in acknowledged)
                require(found >= due, f"the wallets have {found} of {due} trades from before {until}")


judge(check)
