"""A client streams 250 MB of reads behind a BLPOP that waits eight seconds, and takes each reply as it comes. Its node's
disk has room for under 200 MB of them. There is no fault, so all must be served, as by the previous release.

Only "a pipeline sent without reading any reply" has that limit (docs/reference/commands.md, N6). Instead all the reads
get "OVERLOADED the node can hold no more of a pipeline whose replies are not being read".

Cause: review_stall (core/connections/src/clients/connection.rs:164) takes a waiting pop for a client that does not read,
so it refuses input when the spool is full, where TCP used to hold it back. The control's pop finds an element."""

import threading

from full_spool_stops_reading import SmallDisk
from rig import CONTROL, encode, failed, judge, require, unshare


def check():
    unshare("--mount", "mount")
    with SmallDisk(memory_mib=256) as cluster:
        client = cluster.client(timeout=30)
        client.insist("RPUSH", "queue" if CONTROL else "other", "go")
        commands = [("BLPOP", "queue", 8)] + [("GET", "k" * 1000)] * 250_000
        threading.Thread(target=client.socket.sendall, args=[b"".join(map(encode, commands))], daemon=True).start()
        errors = [reply for _ in commands if failed(reply := client.receive())]
        require(not errors, f"{len(errors)} of {len(commands)} commands got {errors and errors[0]}")


judge(check)
