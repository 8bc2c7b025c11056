"""Follows docs/operate/deployment.md on one machine, with three loopback addresses for its three hosts."""

import re
from contextlib import ExitStack

from rig import claim_ports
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
