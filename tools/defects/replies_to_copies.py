"""Four connections each send 16,000 copies of one small TXN with ASYNC. It reads a value of 60 KB. The
node must stay within its --memory, and may close those connections. The copies share one call, and all
get their answers in one turn (core/connections/src/clients/memory.rs)."""

from crowd import MEMORY_MIB, require_within_memory, widened
from rig import CONTROL, Cluster, at_once, judge

COPIES = [("ASYNC", n, "TXN", "id", "GET", "value", "ADD", "count", 1) for n in range(16_000)]


def check():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        cluster.client().insist("SET", "value", "v" * (10 if CONTROL else 60_000))

        def send(client):
            client.send(COPIES)
            for _ in COPIES:
                client.receive()

        for _ in range(3):
            at_once(send, widened(cluster, 4))
        require_within_memory(cluster, "copies of a TXN")


judge(check)
