"""As promote_trusts_stale_follower, but the recovery comes after `promote` has seen the follower finish, and before its fence
arrives. A proxy keeps the fence back, and pauses `promote` meanwhile. `promote` must not say that the standby has all that the
backup had, unless it has the payments (journal/bugs/backups/promote-misses-late-recovery.md).

`await_follower` (shell/cli/src/backup/promote.rs) said only whether the follower had finished, and not at which checkpoint.
The control leaves the recovery out, and `promote` must then say that the standby has everything."""

import signal
import socket
import subprocess
import threading
from contextlib import suppress

from promote_trusts_stale_follower import LOST, SURVIVOR, pay_behind_survivor, recover_from_survivor, require_true_claim
from rig import BINARY, CONTROL, PORT, Cluster, SetUpFailed, judge, require
from slow_link import pump, spawn

# The epoch of a promotion, and a count of no cycles, at the end of an argument.
FENCE = b"\xff" * 9 + b"\x01\x00\r\n"


class FenceTrap(Cluster):
    """Commands reach every node through a proxy, which pauses `promote` at its first fence, and drops that."""

    def __init__(self) -> None:
        super().__init__(3, 4, 512, PORT + 20)
        self.has_sprung = threading.Event()
        for port in range(self.port, self.port + self.size):
            spawn(self.accept, socket.create_server(("127.0.0.1", port + 20)), port)

    def address(self, node: int) -> str:
        return f"127.0.0.1:{self.port + node + 20}"

    def flags(self, node: int) -> dict[str, object]:
        return {**super().flags(node), "--listen": super().address(node), "--advertise": self.address(node)}

    def accept(self, listener: socket.socket, port: int) -> None:
        while True:
            spawn(self.forward, listener.accept()[0], port)

    def forward(self, caller: socket.socket, port: int) -> None:
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", port)) as callee:
            spawn(pump, callee, caller)
            while data := caller.recv(65536):
                if FENCE in data and not self.has_sprung.is_set():
                    self.processes["promote"].send_signal(signal.SIGSTOP)
                    self.has_sprung.set()
                    break
                callee.sendall(data)
            callee.shutdown(socket.SHUT_RDWR)


def check() -> None:
    with Cluster(1, 2, 512) as first, FenceTrap() as standby:
        pay_behind_survivor(first, standby)
        line = [BINARY, "promote", "--wait", "20s", "--host", standby.address(LOST[0])]
        promote = standby.processes["promote"] = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while not standby.has_sprung.wait(0.1):
            if promote.poll() is not None:
                raise SetUpFailed(f"no fence came through the proxy, and promote said {promote.communicate()[0]!r}")
        if not CONTROL:
            recover_from_survivor(standby)
        promote.send_signal(signal.SIGCONT)
        said = promote.communicate(timeout=90)[0]
        require(not CONTROL or "that is all" in said, f"nothing was lost, but promote said {said!r}")
        require_true_claim(standby.client(LOST[0] if CONTROL else SURVIVOR), promote.returncode, said)


judge(check)
