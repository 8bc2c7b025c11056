"""A node with --memory 256MiB, two threads and sixteen shards has a set of 7,000 members on each shard, whose key has 4 KiB.
One block pops all but one member of each. The node must stay within its memory, and serve those sets again within 5 seconds.
Each shard logs 28 MB, and they take turns (journal/bugs/memory/long-keys-in-rows.md). The control's keys are short."""

from bystander import peak_mib
from long_keys_in_rows import MEMORY_MIB, Workers
from rig import CONTROL, SetUpFailed, brief, eventually, failed, judge, require

MEMBERS, BATCH = 7000, 250


def check() -> None:
    with Workers(size=1, shards=16, memory_mib=MEMORY_MIB) as cluster:
        client, keys = cluster.client(timeout=20), [tag.ljust(0 if CONTROL else 4096, "k") for tag in cluster.tags]
        for key in keys:
            for first in range(0, MEMBERS, BATCH):
                client.insist("SADD", key, *range(first, first + BATCH))
        if failed(reply := client.pipeline([("MULTI",), *[("SPOP", key, MEMBERS - 1) for key in keys], ("EXEC",)])[-1]):
            raise SetUpFailed(f"the block got {brief(reply)}")
        eventually(5, lambda: failed(found := client("EXISTS", *keys)) and brief(found), "after the block")
        peak = peak_mib(cluster.processes[0])
        require(peak <= MEMORY_MIB, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


judge(check)
