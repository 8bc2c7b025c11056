import os
import subprocess
import sys
from pathlib import Path

RUN = Path(__file__).resolve().parents[2] / "tools/defects/run"


def test_an_open_script_whose_cluster_never_starts_fails_the_run():
    environment = os.environ | {"DEFECTS_JOBS": "24", "DEFECTS_PORT": "30000"}
    done = subprocess.run([sys.executable, RUN, "/bin/false", "open"], env=environment, capture_output=True, text=True)
    *verdicts, _, _ = done.stdout.splitlines()
    assert done.returncode == 1
    assert {"ERROR"} <= {line.split()[0] for line in verdicts} <= {"ERROR", "skipped"}
