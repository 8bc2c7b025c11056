"""A node of 256 MiB holds 1,200 strings of 1 MB. Twenty clients, and then five hundred, send transactions with guards
on ten of them each. The excess may be refused, but the crowd must still commit a twentieth as often as the few.

Each shard loaded for its waiting requests in order of arrival (core/shard/src/mvcc/cache/reservations.rs). In a long
queue they have all nearly run out of time, so the engine read as fast as ever, for attempts that were then given up.
The control has twenty clients both times."""

from long_guards import FEW, MANY, LongStrings, rate
from rig import CONTROL, judge, require


def check():
    with LongStrings() as cluster:
        few, many = rate(cluster, FEW, 2), rate(cluster, FEW if CONTROL else MANY, 8)
        require(many > few / 20, f"{FEW} clients commit {few:.0f} times a second, and {MANY} commit {many:.0f} times")


judge(check)
