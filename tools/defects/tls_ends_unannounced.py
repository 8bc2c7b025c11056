"""A node ends a TLS connection in good order: after QUIT, and after a page of the console. A strict client must then read the end of
the stream, and not an error. The control's client takes any end for a good one.

Cause: `end_output` (shell/server/src/net/socket.rs) only shut the TCP stream, and sent no close_notify."""

import socket
import ssl

from rig import CONTROL, judge, require
from secure import SecureCluster


class WithConsole(SecureCluster):
    def flags(self, node: int) -> dict[str, object]:
        return {**super().flags(node), "--http": f"127.0.0.1:{self.port + 20}"}


def check() -> None:
    with WithConsole(size=1, memory_mib=256) as cluster:
        cluster.tls.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
        for offset, request, reply in (0, b"QUIT\r\n", b"+OK"), (20, b"GET /health HTTP/1.1\r\n\r\n", b"HTTP/1.1 200"):
            plain = socket.create_connection(("127.0.0.1", cluster.port + offset), 10)
            with cluster.tls.wrap_socket(plain, server_hostname="localhost", suppress_ragged_eofs=CONTROL) as stream:
                stream.sendall(request)
                try:
                    heard = stream.makefile("rb").read()
                except ssl.SSLError as error:
                    heard = str(error).encode()
                require(heard.startswith(reply), f"{request!r} ended with {heard!r}")


judge(check)
