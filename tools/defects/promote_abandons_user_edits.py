"""A planned switch loses an acknowledged trade if many users changed in the backup's last checkpoint.

Each of 250 game servers has a user. They are replaced by users of new names, and there is a trade. The operator then
follows the steps for a promotion: the backup gets SIGTERM, and `promote` is run with no flags. Nothing fails, and the
follower works all the time. It needs over 3 seconds for the 500 edits, so `promote` takes it for dead, and opens the
standby without the trade, and with only some of the users. The control leaves the users as they are.

docs/operate/standby.md: "stop the backup with `SIGTERM`, which makes a last checkpoint. Nothing is then lost", and
`promote` "waits for as long as that command gets on". P190.

The cause: `Follower::run` (shell/cli/src/backup/follow.rs) now gives the settings before the round, and `give_to`
changes nothing that `await_follower` (promote.rs) watches. f4bd482c applied the data first, so it keeps the trade,
though it is cut off among the users too. `promote` does say that the backup may have more, but cannot be undone.
"""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require
from standbys import Follower

SERVERS = range(250)


def check():
    with Cluster(1, 2, 512) as first, Cluster(3, 6, 512, PORT + 20) as standby:
        client = first.client()
        client.insist("SET", "wallet:{ann}", 100)
        for n in SERVERS:
            client.insist("ACL", "SETUSER", f"old-{n}", "on", "~*", "+@read", "+@write")
        backup = Backup(first, "--follow", "--interval", "60s").await_snapshot()
        Follower(standby, backup.folder).await_following()
        time.sleep(2)
        for n in [] if CONTROL else SERVERS:
            client.insist("ACL", "DELUSER", f"old-{n}")
            client.insist("ACL", "SETUSER", f"new-{n}", "on", "~*", "+@read", "+@write")
        client.insist("TXN", "order-17", "ADD", "wallet:{ann}", -30, "ADD", "wallet:{bob}", 30)

        backup.process.terminate()
        if backup.process.wait(30) or (done := standby.command("promote")).returncode:
            raise SetUpFailed("the backup or the promotion failed")
        wrong = set(client.insist("ACL", "USERS")) ^ set(standby.client().insist("ACL", "USERS"))
        require(
            standby.client().insist("GET", "wallet:{ann}") == b"70",
            f"the standby lacks an acknowledged trade, {len(wrong)} users differ, and promote said: "
            f"{done.stdout.strip().splitlines()[-1]}",
        )


judge(check)
