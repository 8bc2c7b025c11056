"""As in late_backlog.py, clients abandon pipelines to a paused node, and set their last keys to newer values through
another node. But their commands divide TCP's segments or its window, so that every part of a backlog may end with a
command, and the node's windows are small at first and then grow. The acknowledged values must stay.
A node must not take commands that keep arriving whole for new ones (core/connections/src/clients/backlog.rs). Loopback
delivers bursts of 60 KB at any rate, so all is done again with one segment at a time. The control sends the last
writes by themselves."""

import itertools
import signal
import socket
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, at_once, encode, judge, require, unshare

PAUSE, BACKLOG_BYTES, SO_MAX_PACING_RATE = 3, 0 if CONTROL else 500_000, 47
# The bytes of a command, the bytes that the link carries in a second, whether each command is written by itself,
# and TCP_NODELAY.
CASES = list(itertools.product([64, 128, 2237, 4096], [125_000, 1_000_000, 1 << 30], [False, True], [0, 1]))


def command_of(size):
    commands = (encode(("SET", "other", "v" * length)) for length in range(size))
    return next(command for command in commands if len(command) == size)


def check():
    unshare("--net", "ip")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 4194304 4194304")
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 16384 6291456")
    abandon("in bursts")
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    abandon("in single segments")


def abandon(how):
    with Cluster(memory_mib=1024) as cluster:
        cluster.settle()
        other, node = cluster.client(1), cluster.processes[0]
        writers = {case: cluster.client(0, 30) for case in CASES}
        for (_, rate, _, no_delay), writer in writers.items():
            # This only connects, so that the backlog begins where the first window does.
            writer.send([])
            writer.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, no_delay)
            writer.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, rate)
        time.sleep(0.5)
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for case, writer in writers.items():
            size, _, is_apart, _ = case
            commands = [command_of(size)] * (BACKLOG_BYTES // size) + [encode(("SET", f"owner:{case}", "ann"))]
            for part in commands if is_apart else [b"".join(commands)]:
                writer.socket.sendall(part)
        time.sleep(3)
        for case in CASES:
            other.insist("SET", f"owner:{case}", "bob")
        time.sleep(PAUSE)

        node.send_signal(signal.SIGCONT)
        at_once(lambda case: [writers[case].receive() for _ in range(BACKLOG_BYTES // case[0] + 1)], CASES)
        late = [case for case in CASES if other.insist("GET", f"owner:{case}") != b"bob"]
        require(not late, f"{len(late)} of {len(CASES)} abandoned writes {how} replaced newer ones: {late[:3]}")


judge(check)
