"""Outcomes are kept for ever, and a continuous backup runs. Twenty rewards are paid under the packages' kind of ID. Some
seconds later an operator sets a short RETENTION by mistake, and takes it back. To undo that, the backup is restored with
--until a time before the mistake, and --data-only. The command says that it has restored all 20 outcomes, but every ID
answers EXPIRED, so nobody can learn any more whether it committed.

docs/operate/backup.md: with `--until`, "keys and outcomes are both as they were then", and `--data-only` "also keeps the
outcomes of an old backup from being retired". docs/guarantees.md: a backup "restores one moment, outcomes included".

Cause: `choose` in shell/cli/src/backup/moment.rs takes the retention cutoff of the segment that has the first change after
the end, or else the latest checkpoint's. So it uses a cutoff from any time later, if nobody wrote in between, as when the
game has been stopped for an incident. The outcomes themselves are all in the backup.

The control leaves the mistake out."""

import time

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, brief, judge, require
from timed_ids import fresh_id


def check():
    with Cluster(shards=3, memory_mib=256) as old, Cluster(1, 2, 256, PORT + 20) as new:
        client, ids = old.client(), [fresh_id() for _ in range(20)]
        backup = Backup(old, "--follow").await_snapshot()
        outcomes = [client.insist("TXN", id, "ADD", "wallet", 5) for id in ids]
        time.sleep(3)
        until = time.strftime("%FT%TZ", time.gmtime())
        time.sleep(4)
        if [client.insist("PEEK", id) for id in ids] != outcomes:
            raise SetUpFailed("the outcomes had gone before the mistake")
        if not CONTROL:
            client.insist("RETENTION", 1)
            client.insist("RETENTION", 0)
        client.insist("SET", "later", 1)
        backup.process.terminate()
        backup.process.wait(30)

        done = new.command("restore", "--from", backup.folder, "--until", until, "--data-only")
        if done.returncode:
            raise SetUpFailed(done.stdout)
        wrong = [it for id, was in zip(ids, outcomes, strict=False) if (it := new.client()("OUTCOME", id)) != was]
        said = next(line for line in done.stdout.splitlines() if line.startswith("restored"))
        require(not wrong, f"it said `{said}`, but {len(wrong)} of 20 committed IDs get {wrong and brief(wrong[0])}")


judge(check)
