"""A Redis has one replica, which reaches it through a tunnel. While `import --follow` runs, the tunnel forgets the connection:
the replica's end is closed, and the master's end hears nothing. The replica connects again at once and goes on, and the
master lists it twice until `repl-timeout`. Nobody is promoted. Much later, with one healthy replica as at the start, the
operator stops the writers and ends the import. It fails, says that the replica "has left its master", and must begin again.
The control closes both ends.

Promise (docs/operate/import.md): the import fails "if such a replica has left, even by a crash, or gives no sign for a minute".

Cause: since 2cd232c0, `Standing::check` (shell/cli/src/import/standing.rs) keeps the greatest count ever seen at an address."""

import socket
import subprocess
import threading
import time
from contextlib import suppress

from old_redis import SERVER, Import, Redis, wait_for
from rig import CONTROL, PORT, Cluster, judge, require

MASTER, REPLICA, TUNNEL = PORT + 40, PORT + 41, PORT + 42
links = []


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)


def tunnel(listener):
    while True:
        links.append((listener.accept()[0], socket.create_connection(("127.0.0.1", MASTER))))
        for ends in links[-1], links[-1][::-1]:
            threading.Thread(target=pump, args=ends, daemon=True).start()


def check():
    settings = "repl-diskless-sync-delay 0", "repl-timeout 6", "repl-ping-replica-period 1"
    with Cluster(1, 2, 512) as cluster, Redis(MASTER, *settings) as master:
        master("SET", "wallet", 100)
        threading.Thread(target=tunnel, args=[socket.create_server(("127.0.0.1", TUNNEL))], daemon=True).start()
        line = [SERVER, "--bind", "127.0.0.1", "--port", str(REPLICA), "--dir", cluster.root, "--save", ""]
        cluster.processes["replica"] = subprocess.Popen([*line, "--replicaof", "127.0.0.1", str(TUNNEL)], stdout=subprocess.DEVNULL)
        wait_for(30, lambda: master("WAIT", 1, 500) == 1, "the replica to catch up")
        with Import(cluster, master.url(), "--follow") as follower:
            follower.wait_until_following()
            for end in links[-1][: 1 + CONTROL]:
                end.shutdown(socket.SHUT_RDWR)
            time.sleep(12)
            wait_for(10, lambda: master.fact("connected_slaves") == "1", "the master to forget the old connection")
            code = follower.switch()
            require(code == 0, f"the only replica still follows, but the import exited with {code}: {follower.last_line()}")


judge(check)
