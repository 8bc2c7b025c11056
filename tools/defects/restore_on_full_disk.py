"""Three volumes fill to their last byte in turn: a lone node's, while it takes writes and deletes under a continuous backup;
that of a second backup; and that of the node into which each backup is restored, which is also killed. A command may
fail. But a half-restored node must never say that a key is missing, and a restore that succeeds must have every
acknowledged write and no refused one (journal/bugs/backups/restored-as-missing.md)."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, suppress

from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, eventually, failed, judge, require, unshare, unsure

KEYS, VALUE_BYTES = 3000, 30_000


def mount(stack, path):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", path], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", path])


def fill(path, left=0):
    """Takes all but so many bytes of the volume, including any that have been freed since the last call."""
    with open(path / "junk", "ab") as junk, suppress(OSError):
        if not CONTROL:
            os.posix_fallocate(junk.fileno(), junk.tell(), shutil.disk_usage(path).free - left)


class SmallDisk(Cluster):
    def form(self):
        mount(self.mounts, self.dir(0))
        super().form()

    def __enter__(self):
        self.mounts = ExitStack()
        return super().__enter__()

    def __exit__(self, *_):
        self.stop(*self.processes)
        self.mounts.close()
        super().__exit__()

    def spawn(self, *words):
        line = [BINARY, *map(str, words), "--host", self.address(0)]
        process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.mounts.callback(process.kill)
        return process


def is_unusable(backup):
    done = subprocess.run([BINARY, "restore", "--check", "--from", backup], capture_output=True, text=True)
    return done.returncode and done.stderr.strip()


def write_while_filling(source, allowed):
    """Adds to `allowed` what each key may hold. Returns how many writes were refused."""
    client, draws, refused, began = source.client(), random.Random(1), 0, time.monotonic()
    for number in itertools.count():
        elapsed = time.monotonic() - began
        if elapsed > 8:
            return refused
        if elapsed > 1:
            # The reserve is a tenth of the volume, and deletes are taken while half of it is left.
            fill(source.dir(0), 35 << 20 if elapsed < 5 else 0)
        key, value = f"key{draws.randrange(KEYS + 100)}", None if number % 3 else os.urandom(VALUE_BYTES)
        reply = client("SET", key, value) if value else client("DEL", key)
        if not failed(reply):
            allowed[key] = [value]
        elif unsure(reply):
            allowed.setdefault(key, [None]).append(value)
        else:
            allowed.setdefault(key, [None])
            refused += 1
        time.sleep(0.005)


def wrong_keys(client, allowed, keys):
    reply = client("MGET", *keys)
    return [] if failed(reply) else [key for key, value in zip(keys, reply, strict=True) if value not in allowed[key]]


def logged(cluster):
    """The bytes in the node's log. The volume's use also grows with the ballast, before any restore has begun."""
    return sum(file.stat().st_blocks * 512 for file in cluster.dir(0).glob("log/*.raftlog"))


def restore_while_filling(backup, allowed, left):
    keys = list(allowed)
    with SmallDisk(size=1, shards=3, memory_mib=128, port=PORT + 30) as target:
        client, empty = target.client(), logged(target)
        restore = target.spawn("restore", "--from", backup)
        while restore.poll() is None and logged(target) < empty + (1 << 20):
            time.sleep(0.001)
        restore.send_signal(signal.SIGSTOP)
        fill(target.dir(0), left)
        # A node that is down to its reserve has a moment to notice. One with no room at all meets that as it writes.
        time.sleep(1.5 if left else 0)
        restore.send_signal(signal.SIGCONT)
        end = time.monotonic() + 3
        while time.monotonic() < end:
            fill(target.dir(0), left)
            wrong = wrong_keys(client, allowed, keys[::100])
            require(not wrong, f"a node that is half restored gives wrong values of {wrong}")
        if restore.poll() == 0 and not CONTROL:
            raise SetUpFailed("the restore had ended before its disk filled")
        restore.kill()
        target.stop(0)
        (target.dir(0) / "junk").unlink()
        target.start(0)

        def unfinished():
            done = target.command("restore", "--from", backup)
            return done.returncode and "has this backup already" not in done.stdout and done.stdout.strip()

        eventually(30, unfinished, "restoring again")
        client = target.client()
        wrong = [key for key in keys if client.insist("GET", key) not in allowed[key]]
        require(not wrong, f"{len(wrong)} of {len(keys)} keys were restored wrongly from {backup.name}: {wrong[:5]}")


def check():
    unshare("--mount", "mount")
    with SmallDisk(size=1, shards=3, memory_mib=128) as source:
        client, allowed = source.client(), {f"key{n}": [os.urandom(VALUE_BYTES)] for n in range(KEYS)}
        for start in range(0, KEYS, 100):
            client.insist("MSET", *[word for n in range(start, start + 100) for word in (f"key{n}", *allowed[f"key{n}"])])
        followed, volume = source.root / "followed", source.root / "volume"
        follower = source.spawn("backup", "--to", followed, "--follow")
        eventually(30, lambda: is_unusable(followed), "the first checkpoint")
        if not write_while_filling(source, allowed) and not CONTROL:
            raise SetUpFailed("the full disk refused no write")
        (source.dir(0) / "junk").unlink()
        eventually(30, source.stuck_shards, "with room again")
        follower.terminate()
        require(follower.wait(30) == 0, f"the continuous backup failed: {follower.stdout.read()[-200:]}")

        mount(source.mounts, volume)
        fill(volume, 10 << 20)
        if not CONTROL:
            require(source.command("backup", "--to", volume / "once").returncode, "a backup that did not fit succeeded")
            require(is_unusable(volume / "once"), "a backup that did not fit passes its check")
        (volume / "junk").unlink()
        done = source.command("backup", "--to", volume / "once")
        require(done.returncode == 0, f"the backup could not be resumed: {done.stdout[-200:]}")

        restore_while_filling(followed, allowed, left=0)
        restore_while_filling(volume / "once", allowed, left=30 << 20)


judge(check)
