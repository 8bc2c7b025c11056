"""One node logs to a pipe whose reader has stalled, and then a sync fails on it. The node stops serving,
and must end, so that its supervisor starts it again. At the least SIGTERM must end it, which "takes a
few seconds at most" (deploy/tallyport.service).

Its log goes through a queue, but the error that it ends with is written straight to standard error
(shell/cli/src/main.rs), and waits there for ever. Its handler swallows the signal."""

import errno
import os
import subprocess
from contextlib import suppress

from rig import BINARY, CONTROL, judge, require
from sync_eio import FailingSyncs


class PipedLog(FailingSyncs):
    def start(self, *nodes):
        super().start(*[node for node in nodes if node != 0])
        self.reader, self.writer = os.pipe()
        flags = [str(word) for pair in self.flags(0).items() for word in pair]
        self.processes[0] = subprocess.Popen([BINARY, "node", *flags], stderr=self.writer, **self.options(0))

    def options(self, node):
        return super().options(node) if node == 0 else {}


def has_ended(process, seconds):
    with suppress(subprocess.TimeoutExpired):
        process.wait(seconds)
    return process.poll() is not None


def check():
    with PipedLog(errno.EIO) as cluster:
        cluster.settle()
        pipe = os.open(f"/proc/self/fd/{cluster.writer}", os.O_WRONLY | os.O_NONBLOCK)
        with suppress(BlockingIOError):
            while not CONTROL and os.write(pipe, b"\n"):
                pass
        cluster.flag.touch()
        cluster.stuck_shards(1)
        node = cluster.processes[0]
        if not has_ended(node, 20):
            ping = cluster.client(timeout=3)("PING")
            node.terminate()
            ending = "then ended it" if has_ended(node, 10) else "then had no effect for 10 s"
            require(False, f"20 s after its sync failed the node had not ended, and PING got {ping}; SIGTERM {ending}")


judge(check)
