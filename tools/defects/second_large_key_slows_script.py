"""32 callers run a script on one busy race, whose tag has a large hash. Each call also sets ONE FIELD of one of 120
quiet hashes on other shards, and never looks at that hash. With 250 fields in each of those, the script runs at the
race's leader. With 260 it runs on the client's node, and takes turns at the race's key. It must keep half of its rate.

docs/reference/scripts.md states this limit ("those of all but one are small"), so it is a known cliff and no secret. But
a ranking, a roll or an index beside a busy collection is an ordinary thing, it crosses the limit by growing, nothing in
INFO or the log says so, and the slow route is the one that collapses (see rush_never_ends.py).

Cause: only whole keys are lent, and only up to 256 rows (core/shard/src/eval/plan/loan.rs:25 and 31). The coordinator moves
the script to the first lender that refuses, once (core/coordinator/src/tasks/write/lending.rs:178). The second refusal
hands it to its session, and the node then all but stops offering loans (core/redis/src/script_cache/habits.rs:76).
The control has 250 fields both times."""

from marathon import LARGE, SMALL, Day, counter
from rig import CONTROL, Cluster, judge, require


def check() -> None:
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        days = Day(cluster, SMALL), Day(cluster, SMALL if CONTROL else LARGE)
        rounds = [[day.rate(32, 2) for day in days] for _ in range(4)]
        small, large = (max(rates) for rates in zip(*rounds, strict=False))
        reads, places = counter(cluster, "total_reads"), days[1].places()
        days[1].rate(32, 1)
        reads = (counter(cluster, "total_reads") - reads) / max(1, days[1].places() - places)
        require(
            large > small / 2,
            f"{small:.0f} calls a second beside hashes of {SMALL} fields, and {large:.0f} beside those of "
            f"{days[1].members}, where each call made {reads:.1f} reads from its client's node",
        )


judge(check)
