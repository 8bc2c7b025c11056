"""Some blocks with IDs each take the union of about 200,000 sets, within every limit. A backup is then
taken, and must be restored into a new cluster with the same --memory (docs/operate/backup.md).
An outcome keeps three bytes for each empty set, which its limit does not count, so one can take 750 KB.
A restore added an entry to its order before it looked at the order's size (shell/cli/src/backup/restore.rs),
and a node refuses an order with more than 1 MiB of tags and lengths. `restore --check` called the backup
whole, but every restore stopped half way, and so would that of every later backup."""

from rig import CONTROL, PORT, Cluster, eventually, failed, judge, require

SETS = (20_000, 30_000) if CONTROL else (85_000, 124_000)
IDS = [f"{{a}}{n}" for n in range(10)]


def check():
    with Cluster(size=1, shards=2) as cluster:
        client, folder = cluster.client(timeout=20), cluster.root / "backup"
        for n, id in enumerate(IDS):
            keys = [tag for tag in cluster.tags for _ in range(SETS[n % 2])]
            block = [("TXID", id), ("SUNION", *keys), ("INCR", "coins")]
            eventually(20, lambda: failed(client.block(block)) and "it fails", "a block")
        outcomes = [client.insist("PEEK", id) for id in IDS]
        done = cluster.command("backup", "--to", folder)
        require(done.returncode == 0, f"the backup said {done.stdout.strip()!r}")

        with Cluster(size=1, shards=2, port=PORT + 30) as target:
            done = target.command("restore", "--from", folder)
            require(done.returncode == 0, f"the restore said {done.stdout.strip()!r}")
            client = target.client()
            require([client.insist("PEEK", id) for id in IDS] == outcomes, "the outcomes differ")
            require(client.insist("GET", "coins") == b"10", "the coins differ")


judge(check)
