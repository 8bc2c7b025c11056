"""One caller runs a script that has large keys on two shards, and so runs on its node. It looks up twelve fields of a
declared key, by twelve HGETs. Their names are constants, no lookup depends on another, and nobody writes them. The node
has seen the same calls thousands of times. It must reach two thirds of the rate of the same script with one HMGET.

docs/reference/scripts.md does say "a round trip for each reply that it looks at", so this is a cost and not a wrong answer.
It is the cost that a backlog multiplies (see first_tries_starve_the_head.py).

Cause: at each reply that it lacks, the script stops, ALL of its steps so far are read again on all of their shards, and it
runs again from the top (core/redis/src/commands/scripts/in_session.rs:127 and 190). So 13 lookups cost 13 round trips, 14
runs of the Lua and 91 values. Reading ahead begins only at the 16th call (commands/scripts/calls/read_ahead.rs:9), and a
habit keeps nothing of what a script reads (core/redis/src/script_cache/habits.rs:40).
The control uses HMGET both times."""

from marathon import LARGE, ONE_BY_ONE, TOGETHER, Day, counter
from rig import CONTROL, Cluster, judge, require


def check() -> None:
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        days = Day(cluster, LARGE, TOGETHER), Day(cluster, LARGE, TOGETHER if CONTROL else ONE_BY_ONE)
        rounds = [[day.rate(1, 1.5) for day in days] for _ in range(5)]
        together, apart = (max(rates) for rates in zip(*rounds, strict=False))

        def totals() -> list[int]:
            return [counter(cluster, "total_reads"), counter(cluster, "total_values_read"), days[1].places()]

        before = totals()
        days[1].rate(1, 1)
        reads, values, calls = (now - then for now, then in zip(totals(), before, strict=False))
        require(
            apart > together * 2 / 3,
            f"{together:.0f} calls a second with one HMGET, and {apart:.0f} with twelve HGETs, where each call "
            f"made {reads / max(1, calls):.0f} reads of {values / max(1, calls):.0f} values in all",
        )


judge(check)
