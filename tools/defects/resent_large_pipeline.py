"""As in resent_pipeline.py, a client gives a whole pipeline 3 seconds, and then hangs up and sends it again, as
go-redis does. But its 7,000 writes each append 4 KB, so a small node queues fewer than 1,024 of them at once. With no
fault, each key must be appended to once.
Such a pipeline went shard by shard unless one command had waited half a second
(core/redis/src/session/pipeline/batch.rs), and on a quick disk none does, however long the whole takes. It held
at dffd4bf. The control uses one hash tag."""

import time
from collections import Counter

from rig import CONTROL, Cluster, judge, require

WRITES, BYTES, TIMEOUT, TRIES = 7000, 4000, 3, 4


def check():
    with Cluster(memory_mib=256, shards=16) as cluster:
        cluster.settle()
        keys = [f"{cluster.tags[0] if CONTROL else ''}mail:{n}" for n in range(WRITES)]
        for _ in range(TRIES):
            client = cluster.client()
            client.insist("PING")
            deadline = time.monotonic() + TIMEOUT
            client.send([("APPEND", key, "x" * BYTES) for key in keys])
            is_answered = all((client.receive(), time.monotonic() < deadline)[1] for _ in keys)
            client.close()
            if is_answered:
                break
        time.sleep(1)
        client = cluster.client()
        counts = Counter(client.insist("STRLEN", key) // BYTES for key in keys)
        require(counts[1] == WRITES, f"of {WRITES} keys that were each sent one APPEND, so many got it so often: {dict(counts)}")


judge(check)
