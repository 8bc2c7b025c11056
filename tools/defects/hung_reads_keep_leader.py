"""One node's disk stops answering reads, while its writes and syncs still work, as on a volume that fetches its old
blocks from a store that has gone away. The other two nodes are well, and have all the data. A client of one of those
reads and writes keys that are not in memory. The sick node must hand over (P78), so that every shard serves (P6).

The fault strikes a leader, and then a node that has just restarted and is about to get its leaders back
(journal/bugs/cluster/hung-reads-keep-leader.md). The control has the same library and restarts, and no read hangs.
"""

import os
import signal
import time

from rig import CONTROL, at_once, brief, eventually, failed, judge, require
from sick_disk import HANGING_READS, SickDisk

SICK, KEYS, PATIENCE = 2, 200, 30


class HungReads(SickDisk):
    source, sick = HANGING_READS, SICK


def refusals(cluster, number):
    """Reads one key of each shard and appends to another, neither of which has been used since the restart."""

    def use(tag):
        client = cluster.client()
        replies = client("GET", f"{tag}{number}"), client("APPEND", f"{tag}{number + 1}", "x")
        return [brief(reply) for reply in replies if failed(reply)]

    return [errors[0] for errors in at_once(use, cluster.tags) if errors]


def outage(cluster, unused):
    """Makes reads hang, and says what is still refused once the cluster has had its time."""
    if not CONTROL:
        cluster.flag.touch()
    end = time.monotonic() + PATIENCE
    while time.monotonic() < end:
        refusals(cluster, next(unused))
        time.sleep(1)
    errors = refusals(cluster, next(unused))
    verdict = cluster.command("status").stdout.split(":")[0]
    cluster.flag.unlink(missing_ok=True)
    return errors and f"{len(errors)} of {cluster.shards} shards answer {errors[0]} (status says {verdict})"


def check():
    with HungReads(memory_mib=256) as cluster:
        client, unused = cluster.client(), iter(range(0, KEYS, 2))
        for number in range(KEYS):
            client.insist("MSET", *[word for tag in cluster.tags for word in (f"{tag}{number}", os.urandom(20_000))])
        cluster.restart()
        cluster.settle()
        leading = outage(cluster, unused)

        cluster.settle()
        cluster.stop(SICK, how=signal.SIGTERM)
        cluster.start(SICK)
        eventually(20, lambda: failed(cluster.client(SICK)("GET", "any")) and "no reply", "restarting")
        returning = outage(cluster, unused)
        require(
            not leading and not returning,
            f"{PATIENCE} s after one leader's reads began to hang, {leading or 'all is well'}; "
            f"when it led nothing at first, {returning or 'all is well'}",
        )


judge(check)
