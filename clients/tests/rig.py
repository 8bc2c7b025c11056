"""A real cluster, and a proxy that loses a reply. Waits are long, and end as soon as they can."""

import fcntl
import json
import os
import re
import shlex
import signal
import socket
import socketserver
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import redis

PATIENCE = 120
BINARY, BUILT = os.environ["BINARY"], os.environ["BUILT"]
# Below the range that outgoing connections draw from, so that none is taken while its node is down.
FIRST_PORT = int(os.environ.get("FIRST_PORT", 24400))
PORTS = range(FIRST_PORT, FIRST_PORT + 200, 20)


def eventually(attempt):
    deadline = time.monotonic() + PATIENCE
    while not (result := attempt()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)
    return result


def is_open(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def is_running(pid):
    """`tallyport dev` collects the exit status of its nodes, and this collects that of a restarted one."""
    with suppress(ChildProcessError):
        os.waitpid(pid, os.WNOHANG)
    with suppress(ProcessLookupError):
        os.kill(pid, 0)
        return True
    return False


def claim_ports(stack):
    """The first of twenty ports that no other test will use until `stack` closes."""

    def claim(port):
        lock = stack.enter_context(open(f"{tempfile.gettempdir()}/tallyport-test-{port}.lock", "w"))
        with suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return not any(map(is_open, range(port, port + PORTS.step)))

    return eventually(lambda: next(filter(claim, PORTS), None))


class Cluster(ExitStack):
    """Up to five nodes, started by `tallyport dev`."""

    def __init__(self, secure=False, nodes=3, shards=None):
        super().__init__()
        first = claim_ports(self)
        self.ports = list(range(first, first + nodes))
        self.hosts = [f"127.0.0.1:{port}" for port in self.ports]
        self.cluster_mode_hosts = [f"127.0.0.1:{port + 10}" for port in self.ports]
        self.spare_port = first + 15
        self.dir = self.enter_context(tempfile.TemporaryDirectory(prefix="tallyport-test."))
        self.callback(self.print_logs)
        options = f"--nodes {nodes} --port {first} --http-port {first + 5} --threads 2 --memory 256MiB".split()
        options += ["--cluster-port", str(first + 10)]
        options += ["--secure"] if secure else []
        options += ["--shards", str(shards)] if shards else []
        dev = self.start([BINARY, "dev", "--dir", self.dir, *options], stdout=subprocess.PIPE, text=True)
        *lines, ready = [dev.stdout.readline() for _ in range(nodes + 1)]
        started = [re.match(r"node \d pid (\d+) at \S+ restart: (.*)", line) for line in lines]
        self.pids = [int(node[1]) for node in started]
        self.commands = [shlex.split(node[2]) for node in started]
        self.consoles = [f"{'https' if secure else 'http'}://127.0.0.1:{port + 5}/" for port in self.ports]
        assert ready.startswith("ready") and self.consoles[0] in ready
        self.redis = self.enter_context(redis.Redis("127.0.0.1", first, decode_responses=True))

    def start(self, command, **options):
        """Starts a process that ends with the cluster."""
        process = self.enter_context(subprocess.Popen(command, **options))
        self.callback(process.send_signal, signal.SIGTERM)
        return process

    def print_logs(self):
        """pytest shows these only if the test has failed."""
        for log in sorted(Path(self.dir).glob("node*.log")):
            print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-30:], sep="\n")

    def kill(self, node):
        os.kill(self.pids[node], signal.SIGKILL)
        eventually(lambda: not is_running(self.pids[node]))

    def freeze(self, node):
        """A signal takes a moment to stop every thread, and the node serves until it has."""
        os.kill(self.pids[node], signal.SIGSTOP)

        def is_frozen():
            # A thread may end while it is looked at.
            with suppress(FileNotFoundError, ProcessLookupError):
                return all("State:\tT" in it.read_text() for it in Path(f"/proc/{self.pids[node]}/task").glob("*/status"))

        eventually(is_frozen)

    def restart(self, node):
        """Restarts a node that has been told to stop, or has been killed."""
        eventually(lambda: not is_running(self.pids[node]))
        self.pids[node] = self.start(self.commands[node], stderr=subprocess.DEVNULL).pid
        eventually(lambda: is_open(self.ports[node]))

    def is_healthy(self):
        status = subprocess.run([BINARY, "status", "--json", "--host", self.hosts[0]], capture_output=True)
        return bool(status.stdout) and json.loads(status.stdout)["healthy"]

    def get(self, path, node=0):
        try:
            with urllib.request.urlopen(self.consoles[node] + path, timeout=PATIENCE) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as response:
            return response.status, response.read().decode()


def start_redis(cluster, port, *options):
    command = ["redis-server", "--bind", "127.0.0.1", "--port", port, "--dir", cluster.dir, "--save", "", *options]
    cluster.start(list(map(str, command)), stdout=subprocess.DEVNULL)
    eventually(lambda: is_open(port))
    return cluster.enter_context(redis.Redis("127.0.0.1", port, protocol=2))


class Proxy(socketserver.ThreadingTCPServer):
    """Lets the first `command` run, throws its reply away, and hangs up. All else passes."""

    daemon_threads = True

    def __init__(self, upstream, command):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.upstream = self.server_address[1], upstream
        self.marker = f"\r\n{command}\r\n".encode()
        self.copies = 0
        self.dropped = b""
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        dropping = threading.Event()

        def carry_replies():
            with suppress(OSError):
                while replies := node.recv(65536):
                    if dropping.is_set():
                        self.dropped += replies
                    else:
                        client.sendall(replies)
                client.shutdown(socket.SHUT_WR)

        with socket.create_connection(("127.0.0.1", self.upstream)) as node, suppress(OSError):
            carrier = threading.Thread(target=carry_replies, daemon=True)
            carrier.start()
            while not dropping.is_set() and (requests := client.recv(65536)):
                if self.marker in requests.upper():
                    self.copies += 1
                    if self.copies == 1:
                        dropping.set()
                node.sendall(requests)
            # A node answers all that it was sent before it closes its own end.
            node.shutdown(socket.SHUT_WR)
            carrier.join()
