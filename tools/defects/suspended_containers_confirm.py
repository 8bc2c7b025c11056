"""Nine nodes run as containers with addresses of their own, three on each of three machines. One machine is suspended for eight
seconds with all of its clocks stopped. As soon as it runs again, its nodes are sent SET EX 6. Each may be refused, but a key that
is acknowledged must still be there a second later. This is clock_stopped_expiry.py with containers. It is a race, tried three times.

N8, docs/internals/time.md: "A machine is suspended with all of its clocks stopped. It cannot tell, so it hears from another
machine before it sets a lifetime."

Cause: after 100 ms `LifetimeCheck::tick` also asks the key's replicas, and takes any answer. It relies on a node of the same machine
to stay silent (`WallClocks::answer`), but that node knows the asker's kernel only if it has itself asked that node for the time.
With two witnesses it asks nobody else, so it takes its neighbour for another machine, and confirms the stale time.
In the control a machine's nodes share one host address, so the shard map says that they share a clock."""

import signal
import time

from rebooted_host_outvotes import Containers
from rig import CONTROL, judge, require, unshare

PAUSE, LIFETIME, SUSPENDED = 8, 6, range(3)


class Suspendable(Containers):
    def peer(self, node):
        return f"127.0.0.{1 + self.machine(node)}:{self.peer_port(node)}" if CONTROL else super().peer(node)

    def options(self, machine):
        options = super().options(machine)
        if machine == 0:
            del options["env"]["FAKETIME_CACHE_DURATION"]
            options["env"].update(FAKETIME_DONT_FAKE_MONOTONIC="0", FAKETIME_NO_CACHE="1")
        return options


def attempt():
    with Suspendable(size=9, shards=9, memory_mib=256) as cluster:
        writers = {f"{tag}session{node}": cluster.client(node) for node in SUSPENDED for tag in cluster.tags}
        for client in writers.values():
            client.insist("PING")
        for node in SUSPENDED:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        (cluster.root / "clock").write_text(f"-{PAUSE}")
        for node in SUSPENDED:
            cluster.processes[node].send_signal(signal.SIGCONT)
        began = time.monotonic()
        for key, client in writers.items():
            client.send([("SET", key, 1, "EX", LIFETIME)])
        keys = [key for key, client in writers.items() if client.receive() == "OK"]
        time.sleep(0.5)
        gone = len(keys) - cluster.client(4).insist("EXISTS", *keys) if keys else 0
        age = time.monotonic() - began
        seen = f"{gone} of {len(keys)} acknowledged keys with {LIFETIME} s to live were gone after {age:.1f} s"
        require(not gone or age > LIFETIME - 1, seen)


def check():
    unshare("--mount", "mount")
    for _ in range(3):
        attempt()


if __name__ == "__main__":
    judge(check)
