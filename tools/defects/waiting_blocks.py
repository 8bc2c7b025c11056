"""A node has lost its peers, and 300 connections each send it a block of 6 MB, in commands that are too
small to count as large. In one run the block is a GET and many ECHOs, and in the other it is many SETs
behind a GET that has yet to be answered. The node must stay within its --memory. A block was charged
only until its EXEC, although the session still holds its ECHOs then, and all of it while earlier
commands are unanswered (core/redis/src/session/flow_control.rs:86)."""

from crowd import MEMORY_MIB, require_within_memory, send_without_majority
from rig import CONTROL, Cluster, judge

TEXT = "x" * (10 if CONTROL else 30_000)
RUNS = {
    "blocks of ECHO": [("MULTI",), ("GET", "k"), *[("ECHO", TEXT)] * 200, ("EXEC",)],
    "blocks behind a GET": [("GET", "k"), ("MULTI",), *[("SET", "k", TEXT)] * 200, ("EXEC",)],
}


def check():
    for cause, commands in RUNS.items():
        with Cluster(memory_mib=MEMORY_MIB) as cluster:
            send_without_majority(cluster, 300, commands)
            require_within_memory(cluster, cause)


judge(check)
