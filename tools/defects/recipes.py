"""Runs the recipes of docs/learn/economy.md and the Python examples as the checkout in PROJECT has them."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from rig import BINARY, Cluster, Skipped, require

PROJECT = Path(os.environ.get("PROJECT", Path(__file__).resolve().parents[2])).resolve()
FUNCTION = re.compile(r"^\$ (\w+\(\) \{\n(?:> .*\n)+)", re.MULTILINE)


def page(name):
    if not (PROJECT / "docs" / name).exists():
        raise Skipped("set PROJECT to a checkout")
    return (PROJECT / "docs" / name).read_text()


def needs(*tools):
    for tool in tools:
        if not shutil.which(tool):
            raise Skipped(f"needs {tool}")


def recipe(cluster, call, db=None):
    """Calls one of the page's functions, and returns the words of the reply."""
    needs("redis-cli")
    functions = re.sub(r"(?m)^> ", "", "".join(FUNCTION.findall(page("learn/economy.md"))))
    db = db or f"redis-cli -p {cluster.port}"
    script = f'db() {{ {db} "$@"; }}\n{functions}\n{call}'
    return subprocess.run(["bash", "-c", script], capture_output=True, text=True).stdout.split()


def commit(cluster, *calls):
    for call in calls:
        reply = recipe(cluster, call)
        require(reply[:1] == ["committed"], f"`{call}` got {' '.join(reply)}")
    return reply[1:]


def python():
    """An interpreter that has redis-py, and an environment in which it finds the project's client."""
    paths = [PROJECT / "clients/python", PROJECT / "clients/python/examples", os.environ.get("PYTHONPATH", "")]
    environment = os.environ | {"PYTHONPATH": ":".join(map(str, paths)), "PYTHONDONTWRITEBYTECODE": "1"}
    for program in (sys.executable, PROJECT / "target/clients/venv/bin/python"):
        if Path(program).exists():
            if not subprocess.run([program, "-c", "import shop"], env=environment, capture_output=True).returncode:
                return str(program), environment
    raise Skipped("needs redis-py, and PROJECT set to a checkout")


def enable_history(cluster):
    require(cluster.command("history", "enable", "--retain", "1h").returncode == 0, "history is off")


def undo(cluster, *ids):
    """Reverses these transactions as docs/learn/history.md does. Returns what undo.py printed last."""
    needs("jq")
    pick = "select(" + " or ".join(f'.id == "{id}"' for id in ids) + ")"
    return undo_from(cluster, f"{BINARY} changes --host {cluster.address(0)} | jq -c {shlex.quote(pick)}")


def undo_from(cluster: Cluster, source: str) -> str:
    """Reverses the transactions that a shell command prints. Returns what undo.py printed last."""
    program, environment = python()
    line = f"{source} | {program} {PROJECT / 'clients/python/examples/undo.py'} {cluster.address(0)} 2>&1"
    done = subprocess.run(["bash", "-c", line], env=environment, capture_output=True, text=True)
    return (done.stdout.strip().splitlines() or ["nothing"])[-1]
