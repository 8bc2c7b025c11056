"""As split_restores_older_string.py, but the last release writes the backup and feeds the standby. The standby is then upgraded,
follows the backup with this release, and is promoted. It must be right, or else both commands must refuse it and say why.
In the control it is fed only after its upgrade, and must not be refused.

Promise: P90, P164 and P174. A promoted standby has every transaction whole.

Cause: the fix orders what is staged from now on, and distrusts the last release's bases (core/backup/src/bases.rs). Nothing distrusts
a standby that the last release has taken across a split, and docs/runbook/upgrade.md:65 says that it "need not be filled again".
"""

import socket
import subprocess
import threading
import time
from contextlib import suppress

import backups
import rig
from backups import Backup
from far_links import FarCluster, spawn
from releases import earlier
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, eventually, judge, require, slot

LANES, HOT_FOR, RESET_EVERY, SPLITS = 12, 0.3, 0.25, 12
REFUSAL = "an earlier release fed this standby"


class FlakyCluster(FarCluster):
    delay, links = 0.002, []

    def carry(self, source, sink):
        self.links.append(source)
        super().carry(source, sink)

    def reset_links(self, stop):
        while not stop.wait(RESET_EVERY):
            while self.links:
                with suppress(OSError):
                    self.links.pop().shutdown(socket.SHUT_RDWR)


def write(client, tags, lane, stop, pairs):
    """Each pair of keys is hot for a moment, and is then never written again."""
    client("CLIENT", "UNORDERED", "ON")
    replies, sent = client.input, 0

    def drain():
        with suppress(OSError, ValueError):
            while replies.read1(65536):
                pass

    spawn(drain)
    time.sleep(HOT_FOR * lane / LANES)
    for number in range(400):
        if stop.is_set():
            return
        a, b = (f"{tag}{lane}-{number}" for tag in tags)
        pairs.append((a, b))
        end = time.monotonic() + HOT_FOR
        while time.monotonic() < end:
            sent += 1
            client.send([("TXN", f"{tags[0]}id-{lane}-{sent}", "SET", a, sent, "SET", b, sent)])
            time.sleep(0.003)


def read(cluster, pairs):
    client = cluster.client()
    return {pair: client.insist("MGET", *pair) for pair in pairs}


def check():
    # These lie in the last slot of each shard, so every split gives them to the child.
    tags = [next(f"{{t{n}}}" for n in range(10**6) if slot(f"t{n}") == last) for last in (8191, 16383)]
    pairs, stop = [], threading.Event()
    rig.BINARY = backups.BINARY = earlier("LAST_BINARY")
    with FlakyCluster(3, 2, 256) as source, Cluster(1, 2, 256, PORT + 40) as standby:
        source.settle()
        backup = Backup(source, "--follow").await_snapshot()

        log = standby.root / "follower.log"

        def follow():
            line = [rig.BINARY, "restore", "--follow", "--from", backup.folder, "--host", standby.address(0)]
            standby.processes["follower"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=log.open("w"))

        if not CONTROL:
            follow()
        time.sleep(2)

        lanes = [
            threading.Thread(target=write, args=(source.client(n % 3, 60), tags, n, stop, pairs)) for n in range(LANES)
        ]
        for lane in lanes:
            lane.start()
        spawn(source.reset_links, stop)
        deadline = time.monotonic() + 80
        for tag in tags * SPLITS:
            if time.monotonic() < deadline:
                source.command("split", "--key", tag, timeout=10)
        stop.set()
        for lane in lanes:
            lane.join()
        time.sleep(5)
        eventually(30, source.unhealthy, "after the resets")

        wanted = read(source, pairs)
        require(all(a == b for a, b in wanted.values()), "the first cluster itself has half of a transaction")
        backup.process.terminate()
        if backup.process.wait(20):
            raise SetUpFailed(backup.last_words())
        time.sleep(3)
        standby.stop(*standby.processes, how=15)
        rig.BINARY = BINARY
        standby.start(0)
        time.sleep(4)
        follow()
        time.sleep(6)
        promoted = standby.command("promote", "--wait", "20s")
        is_refused = not CONTROL and promoted.returncode and REFUSAL in promoted.stdout and REFUSAL in log.read_text()
        with Cluster(1, 2, 256, PORT + 60) as new:
            restored = new.command("restore", "--from", backup.folder)
            if restored.returncode or not (is_refused or "all that the backup had" in promoted.stdout):
                raise SetUpFailed((restored.stdout + promoted.stdout)[-300:].replace("\n", " "))
            copies = {"the restored cluster": read(new, pairs)}
            if not is_refused:
                copies["the promoted standby"] = read(standby, pairs)
        wrong = {name: [it for it in pairs if got[it] != wanted[it]] for name, got in copies.items()}
        seen = [
            f"{name} has {len(bad)} of {len(pairs)} pairs wrong, such as {copies[name][bad[0]]} for {wanted[bad[0]]}"
            for name, bad in wrong.items()
            if bad
        ]
        require(not seen, "; ".join(seen))


judge(check)
