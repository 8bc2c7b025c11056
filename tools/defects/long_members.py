"""A set has 1,500 members of 4 KB. Blocks draw nothing from it 690 times, and then draw all of it, so that
it is loaded whole. They need only the right to read that key. Others must be served meanwhile.
Each draw copies every name (core/shard/src/eval/sample.rs:111), but its effort is judged by their
number alone (core/shard/src/eval/edit.rs:38), so one turn can copy four gigabytes."""

from bystander import unharmed
from rig import CONTROL, Cluster, judge

MEMBERS = [str(n).rjust(8 if CONTROL else 4000, "0") for n in range(1500)]


def check():
    with Cluster() as cluster:
        client = cluster.client()
        client.insist("SADD", "s", *MEMBERS)
        with unharmed(cluster):
            for _ in range(8):
                client.block([("SRANDMEMBER", "s", 0)] * 690 + [("SRANDMEMBER", "s", len(MEMBERS))])


judge(check)
