"""A client sends 300 MB of ASYNC reads before it takes any reply, to a node whose disk has room for under 200 MB of
them. Its numbers are even, as if two connections shared one counter. The node must go on reading, and refuse the
excess. Instead it stops reading for good, so each side waits for the other. The control's numbers count up by one.

P105, docs/reference/commands.md: "Beyond that, the commands that have not started get OVERLOADED and have no effect.
The node neither stops reading nor hangs up." Nothing says that ASYNC's numbers must be consecutive.

Cause: `refuse_input` (core/redis/src/session/refusals.rs) keeps one run for each gap in the numbers, and stops at
65,536 runs."""

import subprocess

from rig import CONTROL, Cluster, encode, judge, require, unshare, unsure


class SmallDisk(Cluster):
    mib = 400

    def form(self):
        self.dir(0).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "none", self.dir(0)], check=True)
        super().form()
        self.settle()
        self.client().insist("SET", "profile", b"x" * 20_000)

    def __exit__(self, *_):
        self.stop(*self.processes)
        subprocess.run(["umount", self.dir(0)])
        super().__exit__()


def send_unread(client, commands):
    client.insist("PING")
    for start in range(0, len(commands), 1000):
        try:
            client.socket.sendall(b"".join(map(encode, commands[start : start + 1000])))
        except TimeoutError:
            require(False, f"the node read {start} of {len(commands)} commands, and no more in {client.timeout} s")


def check():
    unshare("--mount", "mount")
    with SmallDisk(memory_mib=256) as cluster:
        client, step = cluster.client(timeout=20), 1 if CONTROL else 2
        commands = [("ASYNC", n * step, "GET", "profile" if n < 1000 else "k" * 1000) for n in range(300_000)]
        send_unread(client, commands)
        require(not any(unsure(client.receive()) for _ in commands), "some commands got no reply")


if __name__ == "__main__":
    judge(check)
