"""A standby is being filled. One of its three nodes is down for a while, and then the other two are lost, so the
operator runs `recover` on it. `restore --follow` waits that out and goes on, and `promote` says that the standby has
all that the backup had. It has every payment but lacks thousands of their outcomes, so a resend pays twice.
The command is paused only to time the faults. A plain `restore` fills by the same code.

Promise (N31, P174; docs/operate/standby.md): if `recover` makes a standby's shard lose changes, "both commands refuse
to go on"; "Every transaction is in it whole, with its outcome ... Nothing is paid twice."

Cause: `FillFrom` names only where a batch ends, and the shard takes the larger `through` whatever it has
(core/shard/src/backup/restore.rs), so a gap goes unseen. `Finish` checks the count of keys, but not that of outcomes.
The control loses the same two nodes, but its survivor was never behind."""

import signal
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, Skipped, judge, require
from standbys import Follower

PAYMENTS = 120_000


def payment(number):
    return "TXN", f"{{ann}}reward-{number}", "ADD", "wallet:{ann}", 1


def in_batches(client, commands):
    return [reply for at in range(0, len(commands), 500) for reply in client.pipeline(commands[at : at + 500])]


def logged(cluster):
    """How many bytes node 0 has written."""
    with open(f"/proc/{cluster.processes[0].pid}/io") as counts:
        return int(dict(line.split(":") for line in counts)["wchar"])


def check():
    with Cluster(size=1, shards=2) as first, Cluster(shards=2, port=PORT + 20) as standby:
        in_batches(first.client(), [payment(number) for number in range(PAYMENTS)])
        if first.client().insist("GET", "wallet:{ann}") != b"%d" % PAYMENTS:
            raise SetUpFailed("some payments were refused")
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()

        def let_it_write(count):
            goal = logged(standby) + count
            follower.process.send_signal(signal.SIGCONT)
            while logged(standby) < goal:
                if "restored 1 keys" in follower.said() or follower.has_ended():
                    raise Skipped("the fill ended too soon")
            follower.process.send_signal(signal.SIGSTOP)
            time.sleep(1)

        follower = Follower(standby, backup.folder)
        let_it_write(500_000)
        if not CONTROL:
            standby.stop(2)
        let_it_write(1_000_000)
        standby.stop(0, 1, *[2] * CONTROL)
        standby.start(2)
        follower.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        lost = f"{standby.address(0)},{standby.address(1)}"
        done = standby.command("recover", "--lost", lost, "--accept-data-loss", via=2)
        if done.returncode:
            raise SetUpFailed(done.stdout)

        deadline = time.monotonic() + 60
        while "following" not in follower.said() and time.monotonic() < deadline:
            if follower.has_ended():
                return
            time.sleep(0.2)
        backup.process.terminate()
        backup.process.wait(30)
        done = standby.command("promote", "--wait", "20s", via=2)
        if done.returncode:
            return
        client = standby.client(2)
        outcomes = in_batches(client, [("PEEK", payment(number)[1]) for number in range(PAYMENTS)])
        missing = [number for number, outcome in enumerate(outcomes) if outcome is None]
        in_batches(client, [payment(number) for number in missing])
        coins = int(client.insist("GET", "wallet:{ann}"))
        seen = f"{len(missing)} outcomes are missing, and after resends {PAYMENTS} payments have made {coins} coins"
        require(coins == PAYMENTS, f"{seen}, though promote said: {done.stdout.strip().splitlines()[-1]}")


judge(check)
