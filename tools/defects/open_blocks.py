"""Many connections each open a block of commands that are compiled only at EXEC, and never send that.
The node must stay within its --memory. A block is counted by the bytes of its words and by its steps
(core/redis/src/client/multi.rs:172). But such a command has no steps yet, and keeps 16 bytes for the
place of each word, and about 100 for itself and its reply (core/redis/src/client/multi.rs:140)."""

import time

from crowd import MEMORY_MIB, allow_many_files, require_within_memory, send_unread
from rig import CONTROL, Cluster, judge

BLOCKS = {
    "short commands": (6000, "KEYS *\r\n" * 999),
    "commands with many words": (3000, ("SUNIONSTORE" + ' ""' * 100 + "\r\n") * 100),
}


def check():
    allow_many_files()
    for name, (connections, commands) in BLOCKS.items():
        with Cluster(size=1, memory_mib=MEMORY_MIB) as cluster:
            clients = [cluster.client() for _ in range(100 if CONTROL else connections)]
            for client in clients:
                if client("MULTI") == "OK":
                    send_unread([client], commands.encode())
            time.sleep(2)
            require_within_memory(cluster, f"open blocks of {name}")


judge(check)
