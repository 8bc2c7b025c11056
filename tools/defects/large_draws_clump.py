"""In a fair draw of 20,000 from 200,000, the winners on each page of SSCAN vary as chance has it, and no more.
The control draws 2,000."""

from rig import CONTROL, Cluster, judge, require

MEMBERS, DRAWN = 200_000, 2000 if CONTROL else 20_000


def check():
    with Cluster(memory_mib=1024) as cluster:
        client = cluster.client(0)
        for first in range(0, MEMBERS, 2000):
            client.insist("SADD", "entrants", *range(first, first + 2000))
        cursor, pages = 0, []
        while cursor or not pages:
            cursor, page = client.insist("SSCAN", "entrants", cursor, "COUNT", 1000)
            cursor, pages = int(cursor), [*pages, page]
        winners = set(client.insist("SRANDMEMBER", "entrants", DRAWN))
        counts = [(len(winners.intersection(page)), len(page) * DRAWN / MEMBERS) for page in pages if page]
        spread = sum((count - fair) ** 2 / fair for count, fair in counts) / len(counts)
        require(spread < 1.6, f"the winners of a page varied {spread:.1f} times as much as in a fair draw")


judge(check)
