"""A cluster whose nodes reach each other through relays, so that one can be cut off from the rest alone."""

import os
import socket
import socketserver
import subprocess
import tempfile
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

from rig import BINARY, Cluster, claim_ports, eventually, is_open


class Relay(socketserver.ThreadingTCPServer):
    """Stands in front of one node's peer port. A connection that a cut has touched carries nothing more."""

    daemon_threads = allow_reuse_address = True

    def __init__(self, cluster, node, port, upstream):
        super().__init__(("127.0.0.1", port), None)
        self.cluster, self.node, self.upstream = cluster, node, upstream
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, caller, address):
        ends = {self.node, self.cluster.owner_of(address[1], self.server_address[1])}
        if None in ends:
            # No cut could stop this connection. Its node dials again.
            return

        def carry(source, sink):
            with suppress(OSError):
                while (data := source.recv(65536)) and self.cluster.cut_off not in ends:
                    sink.sendall(data)
            eventually(lambda: self.cluster.cut_off not in ends)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        with suppress(OSError), socket.create_connection(("127.0.0.1", self.upstream)) as node:
            for end in (caller, node):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(target=carry, args=(node, caller), daemon=True)
            back.start()
            carry(caller, node)
            back.join()


class CuttableCluster(Cluster):
    """Three nodes. While `cut_off` is the number of one, it hears from its clients only."""

    def __init__(self, shards):
        ExitStack.__init__(self)
        first, self.cut_off, self.pids = claim_ports(self), -1, []
        self.ports = [first, first + 1, first + 2]
        self.hosts = [f"127.0.0.1:{port}" for port in self.ports]
        self.cluster_mode_hosts = [f"127.0.0.1:{port + 10}" for port in self.ports]
        self.dir = self.enter_context(tempfile.TemporaryDirectory(prefix="tallyport-test."))
        peers = [f"127.0.0.1:{port + 15}" for port in self.ports]
        for node, port in enumerate(self.ports):
            self.enter_context(Relay(self, node, port + 15, port + 5))
            options = f"--listen {self.hosts[node]} --cluster-listen {self.cluster_mode_hosts[node]} --threads 2"
            options += f" --peer-listen 127.0.0.1:{port + 5} --peer-advertise {peers[node]} --join {','.join(peers)}"
            command = [BINARY, "node", "--dir", f"{self.dir}/{node}", "--memory", "256MiB", *options.split()]
            with open(f"{self.dir}/node{node + 1}.log", "w") as log:
                self.pids.append(self.start(command, stderr=log).pid)
        self.callback(self.print_logs)
        self.callback(setattr, self, "cut_off", -1)
        eventually(lambda: all(map(is_open, self.ports)))
        subprocess.run([BINARY, "init", "--host", self.hosts[0], "--nodes", "3", "--shards", str(shards)], check=True)

    def owner_of(self, port, to):
        """The node that has dialled from this port to that one. The kernel's list can omit a row while others change."""
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        names = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}") and row[2].endswith(f":{to:04X}")}
        for node, pid in enumerate(self.pids):
            for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
                with suppress(OSError):
                    if os.readlink(descriptor) in names:
                        return node
        return None
