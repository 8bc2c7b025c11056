"""A client's SET is held up between it and the node, here by a relay that stands for a proxy, a link
or a frozen machine whose clock stops too. The client gives up, and writes a newer value through another
node. Ten seconds later the first write arrives, and replaces it, although docs/guarantees.md gives such
a write only "the next few seconds". No node can prevent this: the bytes carry no time, and are the same
as those of a write that has just been sent. Only an ID protects against it.
The control lets the write through before the newer one."""

import socket
import time

from rig import CONTROL, Cluster, encode, judge, require

DELAY = 10


def check():
    with Cluster(memory_mib=512) as cluster, socket.create_server(("127.0.0.1", 0)) as relay:
        cluster.settle()
        onward, other = cluster.client(0), cluster.client(1)
        onward.insist("PING")
        with socket.create_connection(relay.getsockname()) as impatient:
            impatient.sendall(encode(("SET", "owner", "ann")))
        with relay.accept()[0] as held:

            def release():
                onward.socket.sendall(held.recv(1024))
                onward.receive()

            if CONTROL:
                release()
            other.insist("SET", "owner", "bob")
            time.sleep(DELAY)
            if not CONTROL:
                release()
        require(other.insist("GET", "owner") == b"bob", f"a write landed {DELAY} s after its client had hung up")


judge(check)
