"""Follows docs/operate/deployment.md on one machine, with three loopback addresses for its three hosts."""

import re
import sqlite3
import sys
from contextlib import ExitStack, closing

import pytest

from rig import Cluster, claim_ports
from terminal import DOCS, Terminal


def stand_ins_for_systemd():
    """Shell functions that start and stop node number $1, with the command line of the shipped unit."""
    unit = (DOCS.parent / "deploy/tallyport.service").read_text()
    command = re.search(r"^ExecStart=/usr/local/bin/(.*)", unit, re.MULTILINE)[1]
    for theirs, ours in {"/etc/tallyport/node.toml": "127.0.0.$1.toml", "%S": "state$1", "%t": "$run/$1", "/etc/tallyport/certs": "certs/nodes/127.0.0.$1"}.items():
        command = command.replace(theirs, ours)
    return f"""
        run=$(mktemp -d /dev/shm/tallyport-test.XXXXXX)
        start() {{ {command} --threads 2 --memory 256MiB 2>>node$1.log & pid[$1]=$!; }}
        stop() {{ kill ${{pid[$1]}}; wait ${{pid[$1]}}; }}
    """


def test_the_guide_leads_to_a_secure_cluster_that_survives_a_node(tmp_path, monkeypatch):
    with ExitStack() as stack:
        first = claim_ports(stack)
        text = (DOCS / "operate/deployment.md").read_text()
        # Each block that needs SSH is replaced by what it does to the nodes.
        for words, stand_in in {"enable --now": "start 1; start 2; start 3", "stop": "stop 1", "start": "start 1"}.items():
            text, count = re.subn(rf"```sh\n[^`]*systemctl {words} tallyport[^`]*```", f"```console\n$ {stand_in}\n```", text)
            assert count == 1
        text = re.sub(r"\bdb(?=[1-3$])", "127.0.0.", text.replace("0.0.0.0", "db$n"))
        text = re.sub(r"\b([678])379\b", lambda port: str(first + int(port[1]) - 6), text)

        terminal = stack.enter_context(Terminal(tmp_path))
        terminal.run(stand_ins_for_systemd())
        stack.callback(terminal.run, "kill -9 ${pid[@]}; wait; rm -r $run")
        terminal.follow(text)

        monkeypatch.chdir(tmp_path)
        exec(re.search(r"```python\n([^`]*)```", text)[1])

        terminal.run("stop 1")
        run_the_examples(terminal, tmp_path)
        for command in "recover", "trust-disk":
            assert "name that one with --host" in terminal.run(f"tallyport {command}")


def run_the_examples(terminal, directory):
    """They have only the variables that the guide has set."""
    examples = f"{sys.executable} {DOCS.parent}/clients/python/examples"
    terminal.follow(f"""
$ tallyport history enable --retain 1h
...
$ as game 127.0.0.2 TXN exploit ADD wallet:{{eve}} 50
1) "committed"
2) (empty array)
$ tallyport history key wallet:{{eve}} --json > exploit.jsonl && {examples}/undo.py < exploit.jsonl
exploit: reversed
$ as game 127.0.0.2 GET wallet:{{eve}}
"0"
$ {examples}/feed_to_sqlite.py ledger.db
$ TALLYPORT_USER=game TALLYPORT_PASSWORD_FILE=certs/game.password {examples}/shop.py
50 players hold 5000 coins
...the players and the treasury hold 5000 coins
""")
    with closing(sqlite3.connect(directory / "ledger.db")) as ledger:
        amounts = ledger.execute("SELECT amount FROM changes WHERE key = 'wallet:{eve}' ORDER BY cursor").fetchall()
    assert amounts == [(50,), (-50,)]


@pytest.mark.parametrize("guide", ["economy", "market"])
def test_the_recipes_need_no_write_without_an_id(guide, tmp_path, monkeypatch):
    monkeypatch.setenv("TALLYPORT_REQUIRE_IDS", "true")
    with Cluster(nodes=1) as cluster, Terminal(tmp_path) as terminal:
        assert "no ID" in terminal.run(f"redis-cli -p {cluster.ports[0]} SET bare 1")
        terminal.follow((DOCS / f"learn/{guide}.md").read_text().replace("6379", str(cluster.ports[0])))
