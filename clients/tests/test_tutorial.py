"""Types the commands of docs/learn/tutorial.md into a shell, and expects the output that it shows."""

import re
from contextlib import ExitStack

from rig import claim_ports
from terminal import DOCS, Terminal


def test_every_command_prints_what_the_tutorial_shows(tmp_path):
    with ExitStack() as stack:
        # The tutorial's ports, 700x and 710x, move to where no other test is.
        moved = {prefix: str(claim_ports(stack) // 10) for prefix in ("700", "710")}
        text = re.sub(r"\b7[01]0(?=[1-3$])", lambda port: moved[port[0]], (DOCS / "learn/tutorial.md").read_text())
        stack.enter_context(Terminal(tmp_path)).follow(text)
