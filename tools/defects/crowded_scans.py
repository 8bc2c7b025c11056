"""A writer makes 40,000 keys that share one cursor of SCAN, and a hash with four values of 1 MB that share one
cursor of HSCAN. Neither is crowded enough to be refused. Two hundred clients then ask for a few keys or fields from
there. They may be refused, but the node must stay near its --memory, and one client alone must get them all.

Keys that share a cursor come together, but a scan for a few took no room among the large reads
(core/coordinator/src/tasks/key_scan.rs), so each one held megabytes. The control's names do not collide."""

import os
import time
from contextlib import suppress

from bystander import SPARE_MIB, peak_mib
from rig import CONTROL, Cluster, at_once, judge, require

MEMORY_MIB, KEYS = 256, 40_000
# The start of xxh3's own secret cancels it, so that the next eight bytes are multiplied by zero.
START = b"sword..." if CONTROL else bytes.fromhex("b8fe6c3923a44bbe")


def name(number):
    return (START + b"%08d{a}" % number).ljust(128, b".")


def check():
    with Cluster(size=1, shards=2, memory_mib=MEMORY_MIB) as cluster:
        client = cluster.client()
        for first in range(0, KEYS, 1000):
            client.insist("MSET", *[word for n in range(first, first + 1000) for word in (name(n), 1)])
        for number in range(4):
            client.insist("HSET", "saves", name(number), os.urandom(1_000_000))
        few = ("SCAN", 0, "COUNT", 10)
        for command in ("HSCAN", "saves", 0, "COUNT", 1), (*few, "MATCH", "none"), few, ("SCAN", 0):
            end = time.monotonic() + 5

            def scan(_):
                scanner, words = cluster.client(), list(command)
                with suppress(OSError):
                    while time.monotonic() < end:
                        reply = scanner(*words)
                        if isinstance(reply, list) and words[0] == "SCAN":
                            words[1] = reply[0]

            at_once(scan, range(200))
            peak = peak_mib(cluster.processes[0])
            require(peak <= MEMORY_MIB + SPARE_MIB, f"{command[0]} took a node of {MEMORY_MIB} MiB to {peak} MiB")
        cursor, found = None, set()
        while cursor is None or int(cursor):
            cursor, names = client.insist("SCAN", cursor or 0)
            found.update(names)
        require(len(found) == KEYS + 1, f"a scan found {len(found)} of {KEYS + 1} keys")


judge(check)
