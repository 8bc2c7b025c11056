"""Three running nodes, named in --host. The command has a wrong setting (--tls-ca against plain nodes). `status` must not claim that a node
is down, and `init` should give the reason. Cause: `clients_of_each` drops every error, and status.rs and init.rs then assume silence.
Also prints what `init --timeout 60s` does when the listed nodes start 13 s late. The control names one host."""

import subprocess
import sys
import threading
import time

from rig import BINARY, CONTROL, Cluster, at_once, judge, require


def run(*words):
    began = time.monotonic()
    done = subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=70)
    print(
        words[0],
        done.returncode,
        f"{time.monotonic() - began:.0f}s",
        repr((done.stdout[-100:] + done.stderr)[-400:]),
        file=sys.stderr,
    )
    return done


def check():
    cluster = Cluster(3, 3, 256)
    hosts = ",".join(map(cluster.address, range(1 if CONTROL else 3)))
    (starter := threading.Timer(13, cluster.start, range(3))).start()
    try:
        run("init", "--nodes", 3, "--timeout", "30s", "--host", hosts)
        starter.join()
        time.sleep(1)
        run("init", "--nodes", 3, "--host", hosts)
        run("certs", "--dir", cluster.root / "c")
        (cluster.root / "pw").write_text("wrong\n")
        flags = [("--tls-ca", cluster.root / "c/ca.crt"), ("--password-file", cluster.root / "pw")]
        seen = at_once(
            lambda it: run(*it[0], "--host", hosts, *it[1]),
            [(c, f) for c in (["status"], ["init", "--nodes", 3]) for f in flags],
        )
        wrong = [it.stderr.strip() for it in seen if "is down" in it.stderr or "no node of --host answers" in it.stderr]
        require(not wrong, f"all nodes are healthy members, yet: {wrong}")
    finally:
        starter.join()
        cluster.__exit__()


judge(check)
