"""SCRIPT EXISTS names a loaded script 160,000 times, and then 600 unknown ones. It must be answered.

The node used to go through all the names again after each question to a shard. That held its worker, and used up the
command's time. The control names only the loaded script."""

from rig import CONTROL, Cluster, judge, require

KNOWN, UNKNOWN = 160_000, 0 if CONTROL else 600


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        shas = [client.insist("SCRIPT", "LOAD", "return 1")] * KNOWN + [f"{number:040}" for number in range(UNKNOWN)]
        require(client.insist("SCRIPT", "EXISTS", *shas) == [1] * KNOWN + [0] * UNKNOWN, "the answers were wrong")


judge(check)
