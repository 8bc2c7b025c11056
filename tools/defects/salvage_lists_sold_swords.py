"""A cluster's only node is killed while a shard is being split, and while players hand swords on, each in one transaction that
deletes the seller's key and sets the buyer's. One bit flips in the new shard's copy. The old shard has every acknowledged write,
so after `salvage` and `recover` nothing is missing. But `salvage` lists the whole copy as writes that "are not applied", with
keys that the old shard has since deleted. Repairing the listed keys that are not served gives those swords two owners.
The control stops the trades a while before the split.

docs/runbook/damaged-disk.md: "A new shard that has lost part of its split may start again empty, so all of its sound keys are
listed. Repair only those that are not served." The brief: "One duplicated sword [...] is a public scandal."

Cause: `salvage` (shell/storage/src/salvage.rs) lists an unfinished copy even if its parent, in the same directory, has not
been cut and has lost nothing. Such a copy is behind its parent, and a key that is not served may simply have been deleted."""

import itertools
import os
import re
import subprocess
import threading
import time
from binascii import crc_hqx
from pathlib import Path

from rig import BINARY, CONTROL, Cluster, SetUpFailed, failed, judge, require
from salvaging import salvage
from standbys import set_up

SWORDS, FILLERS = 100, 3000
# A shard is copied in the order of its slots, so these keys come first.
TAG = next(f"{{t{n}}}" for n in itertools.count() if 8192 <= crc_hqx(b"t%d" % n, 0) % 16384 < 8250)


def trade(cluster):
    client = cluster.client()
    for owner in range(1, 2 if CONTROL else 10**6):
        trades = [
            ("TXN", f"{TAG}sale:{sword}:{owner}", "DEL", f"{TAG}sword:{sword}:{owner - 1}", "SET", f"{TAG}sword:{sword}:{owner}", 1)
            for sword in range(SWORDS)
        ]
        if any(map(failed, client.pipeline(trades))):
            return


def damage_copy(cluster):
    """Flips a bit in the second occurrence of a value, which is the copy's. Returns whether there is one."""
    seen, found = set(), None
    for path in sorted(cluster.dir(0).glob("log/*.raftlog")):
        for match in re.finditer(rb"FILLER\d+;", path.read_bytes()):
            found = (path, match.start()) if match[0] in seen else found
            seen.add(match[0])
    if found:
        contents = bytearray(found[0].read_bytes())
        contents[found[1]] ^= 1
        found[0].write_bytes(contents)
    return found


def count_fillers(cluster, first):
    return sum(path.read_bytes().count(b"FILLER") for path in cluster.dir(0).glob("log/*.raftlog") if path >= first)


def attempt():
    with Cluster(size=1, shards=1) as cluster:
        client = cluster.client()
        for number in range(FILLERS):
            client.insist("SET", f"filler:{number}", b"FILLER%d;" % number + os.urandom(10_000))
        client.insist("MSET", *[word for sword in range(SWORDS) for word in (f"{TAG}sword:{sword}:0", 1)])
        threading.Thread(target=trade, args=[cluster], daemon=True).start()
        time.sleep(0.3)
        first = max(cluster.dir(0).glob("log/*.raftlog"))
        before = count_fillers(cluster, first)
        line = [BINARY, "split", "--key", "any", "--host", cluster.address(0)]
        cluster.processes["split"] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        end = time.monotonic() + 15
        while count_fillers(cluster, first) < before + 400 and time.monotonic() < end:
            time.sleep(0.002)
        cluster.stop(0, "split")
        if not damage_copy(cluster):
            return False
        said = salvage(cluster.dir(0))
        if "shard 0: no entry is known to be lost" not in said or "shard 1: no entry" in said:
            return False
        cluster.start(0)
        time.sleep(2)
        cluster.command("recover", "--accept-data-loss")
        set_up(30, lambda: failed(cluster.client()("DBSIZE")) and "no count", "after the salvage")
        client = cluster.client()
        if len(client.insist("KEYS", "filler:*")) != FILLERS:
            return False  # The split had ended.
        swords = client.insist("KEYS", "*sword:*")
        require(len(swords) == SWORDS, f"{len(swords)} of {SWORDS} swords are served")
        text = "".join(Path(it).read_text() for it in re.findall(r"listed in (\S+)\.$", said, re.MULTILINE))
        last = {key: verb for verb, key in re.findall(r'^(SET|DEL) "([^"]*sword:[^"]+)"', text, re.MULTILINE)}
        repairs = [key for key, verb in last.items() if verb == "SET" and key.encode() not in swords]
        require(not repairs, f"all {SWORDS} swords are served, but the runbook's repair would give {len(repairs)} a second owner")
        return True


def check():
    if not any(attempt() for _ in range(5)):
        raise SetUpFailed("the node was never killed during the copy")


judge(check)
