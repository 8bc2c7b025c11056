"""The first region is lost, and with it the backup and `restore --follow`. Beside the standby, a service that hands out
short-lived credentials replaces one of the standby's own users every two seconds. `promote`, with no flags, takes
those edits for the dead follower's progress, and waits for as long as they go on, while the standby serves nobody.
f4bd482c promotes after 3 seconds. The control makes no edits.

Promise (docs/operate/standby.md): `promote` "works when the first cluster, the backup and `restore --follow` are all gone",
and "gives up on it after 3 seconds of silence". A standby keeps "its own users of other names". `--now` is a way out.

Cause: since 3dfeef65, `await_follower` (shell/cli/src/backup/promote.rs) starts its wait again after any change in
`ACL LIST`, whoever made it, and without a bound."""

import itertools
import threading
import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, judge, require
from standbys import Follower


def check():
    with Cluster(1, 2, 512) as first, Cluster(1, 2, 512, PORT + 20) as standby:
        first.client().insist("SET", "wallet:{ann}", 100)
        backup = Backup(first, "--follow").await_snapshot()
        follower = Follower(standby, backup.folder).await_following()
        time.sleep(1)
        follower.process.kill()
        first.stop(*first.processes)
        has_ended = threading.Event()

        def lease():
            admin = standby.client()
            for number in itertools.count():
                admin.pipeline([("ACL", "SETUSER", f"lease-{number + 1}"), ("ACL", "DELUSER", f"lease-{number}")])
                if CONTROL or has_ended.wait(2):
                    return

        threading.Thread(target=lease, daemon=True).start()
        done = standby.command("promote", timeout=30)
        has_ended.set()
        reply = standby.client()("GET", "wallet:{ann}")
        require(reply == b"100", f"the follower is dead, but promote is {done.stdout.strip()}, and GET gets {reply!s:.60}")


judge(check)
