"""Runs `tallyport salvage`, and reads its listing."""

import ast
import re
import subprocess
from pathlib import Path

from rig import BINARY, require


def salvage(directory: Path) -> str:
    done = subprocess.run([BINARY, "salvage", "--dir", directory], capture_output=True, text=True)
    require(done.returncode == 0, f"salvage said {done.stderr.strip()[-90:]!r}")
    return done.stdout


def listed_values(said: str) -> dict[str, bytes]:
    """The last value of each string in the listing that `salvage` has named."""
    text = "".join(Path(it).read_text() for it in re.findall(r"listed in (\S+)\.$", said, re.MULTILINE))
    return {key: ast.literal_eval("b" + value) for key, value in re.findall(r'^SET "([^"]+)" (".*")$', text, re.MULTILINE)}
