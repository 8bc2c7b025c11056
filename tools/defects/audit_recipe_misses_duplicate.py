"""Ann and Bob both have item 7. Ann's inventory also has one field whose name is not UTF-8, such as a Latin-1 name or a packed
ID. The commands under "Finding a duplicated item" in docs/operate/export.md must list item 7. Instead they list a false item 0, with no
error. In the control all names are text.

Cause: such a hash is exported as an array of pairs (shell/cli/src/backup/export/lines.rs:91), and jq's `keys` gives an array's
indexes. The recipe needs `if type == "array" then .[][0] else keys[] end`, and `tojson` for names in base64."""

import os
import re
import subprocess
from pathlib import Path

import rig
from rig import BINARY, CONTROL, Cluster, SetUpFailed, judge, require

GUIDE = Path(rig.__file__).parents[2] / "docs/operate/export.md"


def check():
    section = GUIDE.read_text().split("## Finding a duplicated item")[1].split("\n## ")[0]
    recipe = "\n".join(re.findall(r"^[$>] (.*)", section, re.MULTILINE))
    with Cluster(size=1, memory_mib=256) as cluster:
        cluster.client().insist(
            "HSET", "inv:{ann}", "item:7", "sword", "pet:Zoë".encode("utf8" if CONTROL else "latin1"), "cat"
        )
        cluster.client().insist("HSET", "inv:{bob}", "item:7", "sword")
        if cluster.command("backup", "--to", cluster.root / "monday").returncode:
            raise SetUpFailed("the backup failed")
        (cluster.root / "tallyport").symlink_to(BINARY)
        settings = {**os.environ, "PATH": f"{cluster.root}:{os.environ['PATH']}"}
        listed = subprocess.run(
            ["bash", "-c", recipe], cwd=cluster.root, env=settings, capture_output=True, text=True
        ).stdout
        require(listed.count("item:7") == 2, f"the audit lists {listed!r}")


judge(check)
