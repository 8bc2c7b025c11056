"""The TypeScript package and its example. Its own tests are in clients/typescript/test."""

import os
import subprocess
from pathlib import Path

from rig import BUILT, PATIENCE, Cluster


def node(*arguments, **environment):
    options = {"cwd": f"{BUILT}/typescript/dist", "env": os.environ | environment, "timeout": PATIENCE}
    run = subprocess.run(["node", *arguments], capture_output=True, text=True, **options)
    assert run.returncode == 0, run.stdout + run.stderr
    return run.stdout.splitlines()


def test_its_own_tests_pass(cluster):
    node("--test", "test/client.test.js", "test/slot-map.test.js", HOSTS=",".join(cluster.hosts))


def test_it_logs_in_over_tls_and_reports_a_wrong_password():
    with Cluster(secure=True, nodes=1) as cluster:
        login = ["test/login.js", cluster.hosts[0], f"{cluster.dir}/certs/ca.crt", "admin"]
        password = Path(cluster.dir, "certs/admin.password").read_text().strip()
        assert node(*login, "wrong")[0].startswith("WRONGPASS")
        assert node(*login, password) == ['{"committed":true,"values":[]}']


def test_the_example_shop(cluster):
    assert node("examples/shop.js", *cluster.hosts) == [
        "Ann is welcomed again: no, guard at clause 1",
        "Ann buys Bob's sword: done",
        "Ann buys it again: no, guard at clause 4",
        "Bob buys it back for -100: RangeError: -100 is not a price",
        "48 players race for 5 crowns: serial numbers 1, 2, 3, 4, 5",
        "the players and the treasury hold 5000 coins",
    ]
