"""Three nodes with one shard, whose writes come through a fourth node that holds no replica."""

import shutil
import signal
import time

from power_cut_bad_disk import Machines
from rig import SetUpFailed, eventually, failed, require

RELAY = 3
KEYS = [f"later:{n}" for n in range(200)]


class BareRelay(Machines):
    def __init__(self):
        super().__init__(size=3, shards=1, memory_mib=256)

    def add_relay(self):
        """Also stops the shard's third replica, so that only a pair takes the writes."""
        self.start(RELAY)
        eventually(20, lambda: len(self.status()["nodes"]) < 4 and "three nodes", "joining")
        self.settle()
        # The snapshots must list the fourth node, and a map that gives a node no work is saved within ten seconds.
        time.sleep(11)
        _, leader, holders = self.locate("key")
        if RELAY in holders:
            raise SetUpFailed("the fourth node was given a replica")
        follower, self.third = sorted(node for node in holders if node != leader)
        self.pair, self.writer = (leader, follower), self.client(RELAY)
        self.stop(self.third)

    def write_after_snapshots(self):
        for node in self.pair:
            self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.03)
        for node in self.pair:
            shutil.copytree(self.dir(node), self.root / f"copy{node}", ignore=shutil.ignore_patterns("BALLAST"))
        for node in self.pair:
            self.processes[node].send_signal(signal.SIGCONT)
        self.writer.insist("MSET", *[word for key in KEYS for word in (key, 1)])

    def require_no_loss_on_snapshots(self, *stopped):
        """The pair has been switched off. `stopped` is the fourth node, unless that still runs."""
        shutil.rmtree(f"{self.memory}/{self.third}")
        for node in self.pair:
            self.roll_back_volume(node, self.root / f"copy{node}")
        # A node that is not yet up cannot be reached.
        self.start(*stopped)
        self.client(RELAY).insist("PING")
        self.start(*self.pair, self.third)
        for _ in range(4):
            time.sleep(2)
            reply = self.client(RELAY)("MGET", *KEYS)
            require(failed(reply) or None not in reply, "a read missed acknowledged keys")
