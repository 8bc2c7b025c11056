"""The Go package, whose own tests are in clients/go."""

import os
import subprocess
from pathlib import Path

from rig import BUILT, PATIENCE, Cluster, Proxy


def test_its_own_tests_pass(cluster):
    with Cluster(secure=True, nodes=1) as secure, Proxy(cluster.ports[0], "TXN") as lossy:
        environment = os.environ | {
            "HOSTS": ",".join(cluster.hosts),
            "CLUSTER_MODE_HOST": cluster.cluster_mode_hosts[0],
            "LOSSY_HOST": f"127.0.0.1:{lossy.port}",
            "SECURE_HOST": secure.hosts[0],
            "CA": f"{secure.dir}/certs/ca.crt",
            "PASSWORD": Path(secure.dir, "certs/admin.password").read_text().strip(),
        }
        subprocess.run([f"{BUILT}/go/tests", "-test.v"], env=environment, timeout=PATIENCE, check=True)
        assert lossy.copies >= 2
        assert b"committed" in lossy.dropped
