"""`import` must not exit with 0 without the writes of a promoted replica, in failovers that the master's list of replicas hides.

- `before`: the only replica is promoted before the import begins.
- `chained`: a replica of a replica is promoted.
- `locked`: the same, but the replica between them has a password that the import lacks.
- `at_once`: a new replica takes the promoted one's address while the import stands still.
- `from_dump`: the new one starts from a dump, and so needs no full copy.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".

Cause: the import compared the addresses that the master listed, and asked no replica.
The control promotes nothing, and then requires success, or exit code 3 with `locked`."""

import os
import shutil
import signal
from contextlib import ExitStack

from old_redis import Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, judge, require

MASTER, FIRST, SECOND = PORT + 40, PORT + 41, PORT + 42
QUICK = "repl-diskless-sync-delay 0", "repl-ping-replica-period 1"


class Scene(ExitStack):
    """A master with a wallet, and one replica."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster

    def begin(self):
        self.master = self.enter_context(Redis(MASTER, *QUICK))
        self.master("SET", "wallet", 100)
        self.first = self.attach(self.replica(FIRST, MASTER))
        return self

    def replica(self, port, of, *settings):
        return Redis(port, f"replicaof 127.0.0.1 {of}", *QUICK, *settings)

    def attach(self, replica):
        self.enter_context(replica)
        wait_for(30, lambda: replica.fact("master_link_status") == "up", "a replica to catch up")
        return replica

    def follow(self):
        self.follower = self.enter_context(Import(self.cluster, self.master.url(), "--follow", "--replace"))
        self.follower.wait_until_following()

    def promote(self, replica):
        if not CONTROL:
            replica("REPLICAOF", "NO", "ONE")
        require((self.master if CONTROL else replica)("INCRBY", "wallet", 50) == 150, "Redis refused the trade")

    def end(self):
        code = self.follower.switch()
        return code, self.cluster.client().insist("GET", "wallet")


def before(scene):
    scene.promote(scene.first)
    wait_for(30, lambda: CONTROL or scene.master.fact("connected_slaves") == "0", "the master to notice")
    scene.follow()


def chained(scene, password=""):
    second = scene.attach(scene.replica(SECOND, FIRST))
    scene.first("CONFIG", "SET", "requirepass", password)
    scene.follow()
    scene.promote(second)


def locked(scene):
    chained(scene, "secret")


def at_once(scene, has_dump=False):
    scene.follow()
    scene.follower.process.send_signal(signal.SIGSTOP)
    second = scene.replica(SECOND, MASTER, f"replica-announce-port {SECOND if CONTROL else FIRST}")
    if has_dump:
        scene.first("SAVE")
        shutil.copy(scene.first.root / "dump.rdb", second.root)
    scene.promote(scene.first)
    scene.attach(second)
    require(scene.master.fact("sync_partial_ok") == str(int(has_dump)), "the new replica took the other kind of copy")
    scene.follower.process.send_signal(signal.SIGCONT)


def from_dump(scene):
    at_once(scene, has_dump=True)


def check(*cases):
    wrong = []
    with Cluster(1, 2, 512) as cluster:
        for case in cases:
            if os.environ.get("DEFECTS_VARIANT", case.__name__) != case.__name__:
                continue
            with Scene(cluster) as scene:
                case(scene.begin())
                code, wallet = scene.end()
                if code != (3 if case is locked else 0 if CONTROL else 1) or (CONTROL and wallet != b"150"):
                    wrong.append(f"{case.__name__}: exit code {code} and a wallet of {wallet}, not 150: {scene.follower.last_line()}")
    require(not wrong, "; ".join(wrong))


if __name__ == "__main__":
    judge(lambda: check(before, chained, locked, at_once, from_dump))
