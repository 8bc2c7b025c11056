"""Types the commands of docs/tutorial.md into a shell, and expects the output that it shows."""

import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from rig import BINARY, PATIENCE, claim_ports

TUTORIAL = Path(__file__).parents[2] / "docs/tutorial.md"
STEP = re.compile(r"^\$ (.*\n(?:> .*\n)*)((?:(?!\$ |```).*\n)*)", re.MULTILINE)
NOT_FINAL = re.compile(r"\(error\) (UNAVAILABLE|OVERLOADED|UNKNOWN) ")
END = "-- end of output --\n"


def run(shell, command):
    shell.stdin.write(f"{{ {command}\n}} </dev/null 2>&1; echo {END}")
    shell.stdin.flush()
    output = ""
    while (line := shell.stdout.readline()) != END:
        assert line, f"the shell ended at: {command}"
        # Bash reports a killed job whenever it happens to notice.
        output += "" if re.match(r"\w+: line \d+: +\d+ Killed", line) else line
    return output


def end(shell):
    with suppress(ProcessLookupError):
        os.killpg(shell.pid, signal.SIGKILL)


def test_every_command_prints_what_the_tutorial_shows(tmp_path):
    with ExitStack() as stack:
        # The tutorial's ports, 700x and 710x, move to where no other test is.
        moved = {prefix: str(claim_ports(stack) // 10) for prefix in ("700", "710")}
        text = re.sub(r"\b7[01]0(?=[1-3$])", lambda port: moved[port[0]], TUTORIAL.read_text())
        steps = STEP.findall(text)
        assert len(steps) == text.count("\n$ ") > 0

        env = {**os.environ, "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        shell = stack.enter_context(subprocess.Popen("bash", cwd=tmp_path, env=env, start_new_session=True, **pipes))
        stack.callback(end, shell)
        run(shell, 'redis-cli() { command redis-cli --no-raw "$@"; }')  # as on a terminal

        for command, shown in steps:
            command = command.replace("\n> ", "\n")
            deadline = time.monotonic() + PATIENCE
            while (output := run(shell, command)) != shown:
                # As a reader would: resend what was not final, and watch the status change.
                may_change = NOT_FINAL.match(output) or command.startswith("tallyport status")
                assert may_change and time.monotonic() < deadline, f"$ {command}{output}"
                time.sleep(0.1)
