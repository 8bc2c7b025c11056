"""In a fair draw of 20,000 from 200,000, a winner's neighbour in the order of SSCAN wins one time in ten.
The control draws 2,000."""

import itertools

from rig import CONTROL, Cluster, judge, require

MEMBERS, DRAWN = 200_000, 2000 if CONTROL else 20_000


def check():
    with Cluster(memory_mib=1024) as cluster:
        client = cluster.client(0)
        for first in range(0, MEMBERS, 2000):
            client.insist("SADD", "entrants", *range(first, first + 2000))
        cursor, order = 0, []
        while cursor or not order:
            cursor, page = client.insist("SSCAN", "entrants", cursor, "COUNT", 1000)
            cursor, order = int(cursor), order + page
        winners = set(client.insist("SRANDMEMBER", "entrants", DRAWN))
        pairs = sum(one in winners and other in winners for one, other in itertools.pairwise(order))
        require(pairs < DRAWN / 5, f"{pairs} of {DRAWN} winners were followed by another")


judge(check)
