"""A client takes three seconds over its TLS handshake with a healthy node, and then sends its login and a write
together. The write must be taken, since only "a node that has stood still" refuses it (docs/reference/commands.md).
The node counted the whole handshake as time for which the input might have waited
(shell/server/src/acceptor/tls_handshaker.rs). The control's handshake is prompt."""

import socket
import time

from rig import CONTROL, encode, judge, require
from secure import SecureCluster


def check():
    with SecureCluster(memory_mib=512) as cluster:
        cluster.settle()
        plain = socket.create_connection(("127.0.0.1", cluster.port), 10)
        time.sleep(0 if CONTROL else 3)
        # The end of the handshake and the commands share a packet.
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        with cluster.tls.wrap_socket(plain, server_hostname="localhost") as link:
            link.sendall(encode(("AUTH", *cluster.admin)) + encode(("SET", "owner", "ann")))
            replies = link.makefile("rb")
            reply = [replies.readline() for _ in range(2)][1].decode()
        require(reply == "+OK\r\n", f"a healthy node answered {reply:.80}")


judge(check)
