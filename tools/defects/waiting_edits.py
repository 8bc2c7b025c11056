"""A node has lost its peers, and 60 of an admin's connections each send it an ACL DELUSER of 7 MB. The
node must stay within its --memory. A large command is charged until its reply only if it is a request
for the shards (core/connections/src/clients.rs), so 64 such edits can wait in their queue."""

from crowd import MEMORY_MIB, require_within_memory, send_without_majority
from rig import CONTROL, Cluster, judge


def check():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        names = [b"\xff" * (10 if CONTROL else 1_000_000)] * 7
        send_without_majority(cluster, 60, [("ACL", "DELUSER", *names)])
        require_within_memory(cluster, "changes to the users")


judge(check)
