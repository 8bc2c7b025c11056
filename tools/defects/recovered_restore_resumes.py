"""A plain restore is under way. One of the three nodes is down for a while, the other two are then lost, and the
operator runs `recover`. If the command stops, it is run again. The cluster must then have every outcome.
The command is paused only to time the faults.

This is recovered_standby_lacks_outcomes for a plain restore, and for the run that finishes it.
The control loses the same two nodes, but its survivor was never behind."""

import signal
import subprocess
import time

from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require

NAMES = [f"{{ann}}reward-{number}" for number in range(120_000)]


def in_batches(client, commands):
    return [reply for at in range(0, len(commands), 500) for reply in client.pipeline(commands[at : at + 500])]


def logged(cluster):
    with open(f"/proc/{cluster.processes[0].pid}/io") as counts:
        return int(dict(line.split(":") for line in counts)["wchar"])


def succeed(done):
    if done.returncode:
        raise SetUpFailed(done.stdout)


def check():
    with Cluster(size=1, shards=2) as old, Cluster(shards=2, port=PORT + 20) as new:
        in_batches(old.client(), [("TXN", name, "ADD", "wallet:{ann}", 1) for name in NAMES])
        if old.client().insist("GET", "wallet:{ann}") != b"%d" % len(NAMES):
            raise SetUpFailed("some payments were refused")
        succeed(old.command("backup", "--to", old.root / "backup"))
        new.settle()
        words = "restore", "--from", old.root / "backup"
        restore = subprocess.Popen([BINARY, *words, "--host", new.address(0)], stdout=subprocess.DEVNULL)

        def let_it_write(count):
            goal = logged(new) + count
            restore.send_signal(signal.SIGCONT)
            while logged(new) < goal and restore.poll() is None:
                pass
            restore.send_signal(signal.SIGSTOP)
            time.sleep(1)

        try:
            let_it_write(500_000)
            if not CONTROL:
                new.stop(2)
            let_it_write(1_000_000)
            new.stop(0, 1, *[2] * CONTROL)
            new.start(2)
            restore.send_signal(signal.SIGCONT)
            time.sleep(3)
            succeed(new.command("recover", "--lost", f"{new.address(0)},{new.address(1)}", "--accept-data-loss", via=2))
            if restore.wait(90):
                again = new.command(*words, via=2)
                require(again.returncode == 0, f"the second run says: {again.stdout}")
        finally:
            restore.kill()
        missing = in_batches(new.client(2), [("PEEK", name) for name in NAMES]).count(None)
        coins = int(new.client(2).insist("GET", "wallet:{ann}"))
        require((missing, coins) == (0, len(NAMES)), f"the restore has {coins} coins, and lacks {missing} outcomes")


judge(check)
