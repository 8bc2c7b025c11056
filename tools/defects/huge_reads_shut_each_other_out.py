"""Twelve clients each send an MGET of 249,000 keys at the same moment, five times over. One alone is served, so each time at least
one must be (journal/bugs/load/huge-reads-shut-each-other-out.md). The control has one client."""

from rig import CONTROL, Cluster, SetUpFailed, at_once, encode, failed, judge, require

CLIENTS, ROUNDS = 1 if CONTROL else 12, 5


def check() -> None:
    with Cluster(shards=6, memory_mib=2048) as cluster:
        cluster.settle()
        request = encode(("MGET", *[f"k{n}" for n in range(249_000)]))

        def is_served(number: int) -> bool:
            client = cluster.client(number % 3, timeout=30)
            client("PING")
            client.socket.sendall(request)
            return not failed(client.receive())

        if not is_served(0):
            raise SetUpFailed("one alone is not served")
        served = [sum(at_once(is_served, range(CLIENTS))) for _ in range(ROUNDS)]
        require(all(served), f"of {CLIENTS} at once, so many were served in each round: {served}")


judge(check)
