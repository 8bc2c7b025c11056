"""One client sends one block of 22 KB, which restores seven lists of 120,000 small elements, with keys of 200 bytes.
Nodes of 256 MiB must stay within their memory, or refuse. Instead all three go far past it. In the control the lists
have 5,000 elements.

P41, N49. docs/reference/commands.md limits what RESTORE writes to "8 MiB, counting the key once for each field". Each
of these lists is 25 MB by that count.

Cause: `restore` (core/redis/src/commands/restore.rs) charges `ops.len()` fields and keys, but a list or a sorted set is
one op however many rows it has. So neither that limit nor the block's 120,000 fields applies to them. This is kin to
`long_keys_in_rows`, but here a stated limit is not enforced."""

from bystander import peak_mib
from dumps import list_of_ones
from rig import CONTROL, Cluster, brief, judge, require


def check():
    with Cluster(shards=7, memory_mib=256) as cluster:
        cluster.settle()
        payload = list_of_ones(5000 if CONTROL else 120_000)
        reply = cluster.client().block([("RESTORE", tag.ljust(200, "k"), 0, payload) for tag in cluster.tags])
        cluster.settle()
        peaks = [round(peak_mib(process)) for process in cluster.processes.values()]
        require(max(peaks) <= 256, f"one block got {brief(reply)}, and took nodes of 256 MiB to {peaks}")


judge(check)
