"""300 connections keep sending a block that copies seven strings of a megabyte. The node must stay
within its --memory. A block holds what it has read while it reads for its later commands, but is
charged only for the number of its steps (core/redis/src/client/read_modify_write.rs:100)."""

import os

from crowd import MEMORY_MIB, repeat, require_within_memory
from rig import CONTROL, Cluster, judge


def check():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        for n in range(7):
            cluster.client().insist("SET", f"source{n}", os.urandom(100 if CONTROL else 1_000_000))
        copies = [("COPY", f"source{n}", f"copy{n}", "REPLACE") for n in range(7)]
        repeat(cluster, 300, [("MULTI",), *copies, ("EXEC",)])
        require_within_memory(cluster, "blocks of COPY")


judge(check)
