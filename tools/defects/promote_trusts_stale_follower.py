"""One node of a standby is down while the first cluster takes payments, and the backup then ends with SIGTERM. The standby's
other two nodes are lost, and `recover` rebuilds every shard from the one that was down. `restore --follow` runs all along.
`promote` must not say that the standby has all that the backup had, unless it has the payments
(journal/bugs/backups/promote-trusts-stale-follower.md).

The control runs the follower again after the recovery."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require
from standbys import Follower, set_up

SURVIVOR, LOST = 0, (1, 2)
PAYMENTS = [f"payment:{number}" for number in range(100)]


def pay_behind_survivor(first, standby):
    """Returns the backup, which has ended, and its follower."""
    backup = Backup(first, "--follow", "--interval", "2s").await_snapshot()
    follower = Follower(standby, backup.folder).await_following()

    def moment():
        return standby.status(LOST[0]).get("restoring")

    # The node stops between two checkpoints.
    earlier = moment()
    set_up(20, lambda: moment() == earlier and "no checkpoint", "following")
    time.sleep(0.7)
    standby.stop(SURVIVOR)
    for key in PAYMENTS:
        first.client().insist("SET", key, 1)
    backup.process.terminate()
    if backup.process.wait(30):
        raise SetUpFailed(backup.last_words())
    time.sleep(4)
    return backup, follower


def recover_from_survivor(standby):
    standby.stop(*LOST)
    standby.start(SURVIVOR)
    time.sleep(2)
    done = standby.command("recover", "--lost", ",".join(map(standby.address, LOST)), "--accept-data-loss")
    if done.returncode:
        raise SetUpFailed(done.stdout[-200:])
    time.sleep(5)


def require_true_claim(client, status, said):
    if status == 0 and "that is all" in said:
        missing = client.insist("MGET", *PAYMENTS).count(None)
        require(not missing, f"{missing} of {len(PAYMENTS)} payments are missing, and promote said {said.strip()!r}")


def check():
    with Cluster(1, 2, 512) as first, Cluster(3, 4, 512, PORT + 20) as standby:
        backup, follower = pay_behind_survivor(first, standby)
        recover_from_survivor(standby)
        if CONTROL or follower.has_ended():
            follower.process.kill()
            Follower(standby, backup.folder).await_following()

        done = standby.command("promote", "--wait", "10s")
        require_true_claim(standby.client(), done.returncode, done.stdout)


if __name__ == "__main__":
    judge(check)
