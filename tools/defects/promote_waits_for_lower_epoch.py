"""One node of a standby is down while `restore --follow` is restarted twice. `promote` then waits for the follower, which is paused.
The standby's other two nodes are lost, `recover` rebuilds every shard from the one that was down, and the follower is run again. It
brings everything and then idles, so `promote` must open the standby.

docs/operate/standby.md: "`promote` first lets `restore --follow` bring whatever is left in the backup", and "If `tallyport recover`
... makes one of the standby's shards lose changes, `restore --follow` stops, and sends what was lost when it is run again".

`await_follower` (shell/cli/src/backup/promote.rs) heeded only counts above the highest (epoch, cycles) that it had seen. The recovery
takes the epoch back, so the new follower's is lower and none of its counts is heeded, yet each counts as getting on, so `--wait`
never runs out. In the control the follower is not restarted while the node is down."""

import signal
import subprocess
import time

from promote_trusts_stale_follower import LOST, PAYMENTS, SURVIVOR, pay_behind_survivor, recover_from_survivor
from rig import BINARY, CONTROL, PORT, Broken, Cluster, SetUpFailed, judge, require
from standbys import Follower


class FollowerVia(Follower):
    def __init__(self, cluster, folder, via):
        self.folder, self.output = folder, cluster.root / f"follower-{time.monotonic_ns()}.log"
        line = [BINARY, "restore", "--host", cluster.address(via), "--from", folder, "--follow"]
        with open(self.output, "wb") as output:
            self.process = cluster.processes[self.output.name] = subprocess.Popen(line, stdout=output, stderr=output)


def check():
    with Cluster(1, 2, 512) as first, Cluster(3, 4, 512, PORT + 20) as standby:
        backup, follower = pay_behind_survivor(first, standby)
        for _ in range(0 if CONTROL else 2):
            follower.process.kill()
            follower = FollowerVia(standby, backup.folder, LOST[0]).await_following()
        time.sleep(1)
        follower.process.send_signal(signal.SIGSTOP)
        line = [BINARY, "promote", "--wait", "15s", "--host", standby.address(LOST[0])]
        promote = standby.processes["promote"] = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(2)
        follower.process.kill()
        recover_from_survivor(standby)
        if promote.poll() is not None:
            raise SetUpFailed(f"promote ended too soon, with {promote.communicate()[0][-200:]!r}")
        follower = Follower(standby, backup.folder).await_following()
        try:
            said = promote.communicate(timeout=45)[0]
        except subprocess.TimeoutExpired:
            raise Broken(f"promote --wait 15s still waits 45 s after a new follower began, which says {follower.last_words()!r}") from None
        require(promote.returncode == 0, f"promote said {said[-200:]!r}")
        missing = standby.client(SURVIVOR).insist("MGET", *PAYMENTS).count(None)
        require(not missing or "that is all" not in said, f"{missing} payments are missing, and promote said {said[-200:]!r}")


judge(check)
