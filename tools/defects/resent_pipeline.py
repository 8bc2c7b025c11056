"""With no fault, a client pipelines 10,000 INCRs of scattered keys. It behaves as go-redis does by default: it
gives the whole pipeline 3 seconds, and then hangs up and sends it again, up to three times. Replies are meant
to come "before common clients resend", so each key must be 1. Once batches were kept within a shard
(core/redis/src/session/pipeline/batch.rs), each write took a round of consensus, and a long pipeline was
given as much time as it needed, so most keys reached 4. It held at dffd4bf. The control uses one hash tag."""

import time
from collections import Counter

from rig import CONTROL, Cluster, judge, require

WRITES, TIMEOUT, TRIES = 10_000, 3, 4


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        keys = [f"{cluster.tags[0] if CONTROL else ''}coins:{n}" for n in range(WRITES)]
        for _ in range(TRIES):
            client, deadline = cluster.client(), time.monotonic() + TIMEOUT
            client.send([("INCR", key) for key in keys])
            is_answered = all((client.receive(), time.monotonic() < deadline)[1] for _ in keys)
            client.close()
            if is_answered:
                break
        time.sleep(1)
        counts = Counter(int(value or 0) for value in cluster.client().insist("MGET", *keys))
        require(counts[1] == WRITES, f"of {WRITES} keys that were each sent one INCR, so many hold each value: {dict(counts)}")


judge(check)
