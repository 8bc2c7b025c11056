"""Runs `tallyport salvage`, and reads its listing."""

import ast
import os
import re
import subprocess
import time
from pathlib import Path

from rig import BINARY, CONTROL, Cluster, require
from standbys import set_up


def salvage(directory: Path) -> str:
    done = subprocess.run([BINARY, "salvage", "--dir", directory], capture_output=True, text=True)
    require(done.returncode == 0, f"salvage said {done.stderr.strip()[-90:]!r}")
    return done.stdout


def salvage_after_tenth_write(cluster: Cluster) -> tuple[dict[str, bytes], str]:
    """Damages the tenth of a lone node's 1,000 writes, and recovers. Returns the writes, and what `salvage` said."""
    client, written = cluster.client(), {f"key:{number}": os.urandom(100) for number in range(1, 1001)}
    for key, value in written.items():
        client.insist("SET", key, value)
    cluster.stop(0)
    if not CONTROL:
        newest = max(cluster.dir(0).glob("log/*.raftlog"))
        contents = bytearray(newest.read_bytes())
        contents[contents.index(written["key:10"])] ^= 1
        newest.write_bytes(contents)

    said = salvage(cluster.dir(0))
    cluster.start(0)
    time.sleep(2)
    cluster.command("recover", "--accept-data-loss")
    set_up(20, cluster.stuck_shards, "after the salvage")
    return written, said


def listed_values(said: str) -> dict[str, bytes]:
    """The last value of each string in the listing that `salvage` has named."""
    text = "".join(Path(it).read_text() for it in re.findall(r"listed in (\S+)\.$", said, re.MULTILINE))
    return {key: ast.literal_eval("b" + value) for key, value in re.findall(r'^SET "([^"]+)" (".*")$', text, re.MULTILINE)}
