"""An import has been made, and the game goes on in Redis, where it gives bans an end. For the switch the operator stops all
writers with `CLIENT PAUSE ... WRITE`, and runs `import --replace --delete`. It exits with 0, but the bans that end while it runs
stay in the cluster, with their old contents and no expiry, for ever. The control leaves out the pause.

P180, N32; docs/operate/import.md: "`--replace --delete` makes the cluster an exact copy again", and exit 0 means "Everything
was copied and verified".

Cause: `find_extra_keys` runs once, before the copy (shell/cli/src/import.rs), and finds these keys in Redis. They then lapse.
A paused Redis hides a lapsed key from SCAN, but neither deletes nor announces it, so no later pass visits it.
Fix: with --replace or --delete, look for extra keys again after the first round."""

import subprocess
import time

from rig import CONTROL, PORT, Client, Cluster, SetUpFailed, eventually, failed, judge, require

BANS = [f"ban:{number}" for number in range(3000)]


def check():
    with Cluster(memory_mib=512) as cluster:
        line = ["redis-server", "--bind", "127.0.0.1", "--port", str(PORT + 9), "--save", ""]
        cluster.processes["redis"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, cwd=cluster.root)
        redis, client = Client(PORT + 9), cluster.client()
        eventually(10, lambda: failed(redis("PING")) and "no reply", "starting Redis")
        redis("MSET", *[word for number in range(100_000) for word in (f"wallet:{number}", 1)])
        redis("MSET", *[word for ban in BANS for word in (ban, 1)])

        def run_import(*flags):
            done = cluster.command("import", "--from", f"redis://127.0.0.1:{PORT + 9}", *flags, timeout=120)
            return done.returncode, done.stdout.strip().splitlines()[-1]

        if (first := run_import())[0]:
            raise SetUpFailed(first[1])
        redis.pipeline([("PEXPIRE", ban, 1 + 3 * number) for number, ban in enumerate(BANS)])
        end = time.monotonic() + 10
        if not CONTROL:
            redis("CLIENT", "PAUSE", 300_000, "WRITE")
        status, said = run_import("--replace", "--delete")
        time.sleep(max(0, end - time.monotonic()))
        if redis("EXISTS", *BANS):
            raise SetUpFailed("Redis still has bans")
        left = [ban for ban, life in zip(BANS, client.pipeline([("TTL", ban) for ban in BANS]), strict=True) if life == -1]
        require(status or not left, f"import exited with 0 and said {said!r}, but {len(left)} bans that Redis has ended last for ever")


judge(check)
