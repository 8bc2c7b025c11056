"""INCRBYFLOAT and HINCRBYFLOAT must add exactly to a whole balance of more than 2^53."""

from rig import Cluster, judge, require

CASES = [
    (2**40 + 1, 1),
    (2**53, 1),
    (2**53 + 1, 1),
    (123_456_789_012_345_678, 0),
    (500_000_000_000_000_000, -25),
    (-(2**53) - 1, -1),
    (2**63 - 1, -1),
]


def check():
    with Cluster(memory_mib=256) as cluster:
        client = cluster.client(0)
        for balance, amount in CASES:
            client.insist("SET", "mint", balance)
            client.insist("HSET", "mints", "gold", balance)
            client.insist("INCRBYFLOAT", "mint", amount)
            client.insist("HINCRBYFLOAT", "mints", "gold", amount)
            for stored in client.insist("GET", "mint"), client.insist("HGET", "mints", "gold"):
                require(int(stored) == balance + amount, f"{balance} plus {amount} left {stored}")


judge(check)
