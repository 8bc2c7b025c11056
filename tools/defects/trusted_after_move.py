"""A shard is on A, B and C, and then D takes C's place. B and C are put back to copies of their disks from before that,
while all the other nodes are down. An operator ends the wait, the shard acknowledges a key, and B and C stop. The others
return. They have a majority of everything and nobody to tell them, so they are another cluster, and `status` must name
another history. When C returns, and B after a reboot, the key must be served again, and the others must stop and keep
their files. Once, C deleted its replica, and B its whole directory, and `status` said HEALTHY
(journal/bugs/old-disks/trusted-after-move.md). The control rolls nothing back."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import CONTROL, brief, eventually, failed, judge, require

SIZE = 7


def roll_back_a_shard_that_has_moved(cluster):
    """Leaves every node stopped. Returns a key of the shard, and A, B, C and D."""
    cluster.settle()
    key = cluster.tags[0] + "key"
    a, b, c = cluster.locate(key)[2]
    cluster.stop(*cluster.processes, how=signal.SIGTERM)
    for node in (b, c):
        shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
    cluster.start(*range(SIZE))
    cluster.settle()
    done = cluster.command("decommission", cluster.address(c), via=a)
    require(done.returncode == 0, f"decommission says {done.stdout.strip()[-200:]!r}")
    cluster.client(a).insist("SET", key, "before")
    time.sleep(6)
    # Balancing may have moved the shard further.
    holders = set(cluster.locate(key, via=a)[2]) - {b}
    a, d = sorted(holders, key=lambda node: node != a)[:2]

    cluster.stop(*cluster.processes, how=signal.SIGTERM)
    for node in () if CONTROL else (b, c):
        shutil.rmtree(cluster.dir(node))
        shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
    return key, a, b, c, d


def end_the_wait(cluster, key, via, trusted, lost):
    """Trusts the disks, runs `recover` if that is not enough, and sets the key."""
    time.sleep(3)
    for node in trusted:
        cluster.command("trust-disk", via=node)
    if failed(cluster.client(via)("SET", key, "after")):
        names = ",".join(map(cluster.address, lost))
        done = cluster.command("recover", "--lost", names, "--accept-data-loss", via=via)
        require(done.returncode == 0, f"recover says {done.stdout.strip()[-200:]!r}")
        cluster.client(via).insist("SET", key, "after")


def check():
    with Machines(size=SIZE, memory_mib=256) as cluster:
        key, a, b, c, _ = roll_back_a_shard_that_has_moved(cluster)
        others = sorted(set(range(SIZE)) - {b, c})
        survivors = [b] if CONTROL else [b, c]
        cluster.start(*survivors)
        end_the_wait(cluster, key, via=b, trusted=survivors, lost=others)
        history = cluster.status(b)["history"]
        time.sleep(1)
        cluster.stop(*survivors, how=signal.SIGTERM)
        cluster.start(*others)
        time.sleep(3)
        require(cluster.status(a)["history"] != history, "two histories have one name")

        shutil.rmtree(f"{cluster.memory}/{b}")
        cluster.start(*reversed(survivors))

        def complaint():
            told = [node for node in others if "declared this node lost" in cluster.log(node)]
            return told != others and f"only {len(told)} of the {len(others)} lost nodes have stopped"

        eventually(20, complaint, "once the histories had met")
        for node in others:
            require(not list(cluster.dir(node).glob("quarantine/*")), "a lost node has given up its files")
        if failed(cluster.client(b)("GET", key)):
            time.sleep(3)
            cluster.command("trust-disk", via=b)
        reply = cluster.client(b).insist("GET", key)
        require(reply == b"after", f"a key that was acknowledged after the recovery reads {brief(reply)}")


if __name__ == "__main__":
    judge(check)
