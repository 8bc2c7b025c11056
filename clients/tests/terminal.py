"""Types a guide's commands into a shell, and expects the output that the guide shows.

A command begins with `$ `, and continues on lines that begin with `> `. The lines after it are its
output, in which `...` stands for any text.
"""

import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from rig import BINARY, PATIENCE

DOCS = Path(__file__).parents[2] / "docs"
STEP = re.compile(r"^\$ (.*\n(?:> .*\n)*)((?:(?!\$ |```).*\n)*)", re.MULTILINE)
NOT_FINAL = re.compile(r"\(error\) (UNAVAILABLE|OVERLOADED|UNKNOWN) ")
END = "-- end of output --\n"


class Terminal(ExitStack):
    """A shell in `directory`. Whatever it starts ends with it."""

    def __init__(self, directory):
        super().__init__()
        env = {**os.environ, "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.shell = self.enter_context(subprocess.Popen("bash", cwd=directory, env=env, start_new_session=True, **pipes))
        self.callback(self.end)
        self.run('redis-cli() { command redis-cli --no-raw "$@"; }')  # as on a terminal

    def end(self):
        with suppress(ProcessLookupError):
            os.killpg(self.shell.pid, signal.SIGKILL)

    def run(self, command):
        """Returns what the command prints."""
        self.shell.stdin.write(f"{{ {command}\n}} </dev/null 2>&1; echo {END}")
        self.shell.stdin.flush()
        output = ""
        while (line := self.shell.stdout.readline()) != END:
            assert line, f"the shell ended at: {command}"
            # Bash reports a killed job whenever it happens to notice.
            output += "" if re.match(r"\w+: line \d+: +\d+ Killed", line) else line
        return output

    def follow(self, text):
        """Runs every command in `text`, and compares its output."""
        steps = STEP.findall(text)
        assert len(steps) == text.count("\n$ ") > 0
        for command, shown in steps:
            command = command.replace("\n> ", "\n")
            expected = re.compile(".*".join(map(re.escape, shown.split("..."))), re.DOTALL)
            deadline = time.monotonic() + PATIENCE
            while not expected.fullmatch(output := self.run(command)):
                # As a reader would: resend what was not final, and watch the status change.
                may_change = NOT_FINAL.match(output) or command.startswith("tallyport status")
                assert may_change and time.monotonic() < deadline, f"$ {command}{output}"
                time.sleep(0.1)
