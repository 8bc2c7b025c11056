"""Separate draws must be independent, and every member or key as likely as any other.

Two fair draws of 100 from 100,000 share a tenth of a winner on average, and the chance that any two of
250 share more than ten is below one in a billion."""

import collections
import itertools

from rig import Cluster, judge, require


def require_even(client, keys):
    """Five draws a key. Chi-square may lie six deviations above its mean."""
    counts = collections.Counter(client.insist("RANDOMKEY") for _ in range(5 * keys))
    chi_square = sum((count - 5) ** 2 / 5 for count in counts.values()) + 5 * (keys - len(counts))
    require(chi_square < keys + 6 * (2.2 * keys) ** 0.5, f"RANDOMKEY of {keys}: chi-square {chi_square:.0f}")


def check():
    with Cluster(memory_mib=512) as cluster:
        client = cluster.client(0)
        for first in range(0, 100_000, 1000):
            names = [f"player{number}" for number in range(first, first + 1000)]
            client.insist("SADD", "entrants", *names)
            client.insist("HSET", "tickets", *(word for name in names for word in (name, 1)))
        for command, key in ("SRANDMEMBER", "entrants"), ("HRANDFIELD", "tickets"):
            for count in 100, -100:
                draws = [set(client.insist(command, key, count)) for _ in range(250)]
                shared = max(len(one & other) for one, other in itertools.combinations(draws, 2))
                require(shared <= 10, f"two of {command} {count} shared {shared} winners")
        client.insist("DEL", "entrants", "tickets")

        client.insist("MSET", *(word for number in range(300) for word in (f"{{tag{number % 100 // 50}}}{number}", 1)))
        require_even(client, 300)
        client.insist("FLUSHALL")
        client.insist("MSET", *(word for number in range(1200) for word in (f"key{number}", 1)))
        require_even(client, 1200)


judge(check)
