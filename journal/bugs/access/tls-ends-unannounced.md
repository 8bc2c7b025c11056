# A TLS connection ended with no close_notify

After `QUIT`, `openssl s_client` reported "unexpected eof while reading" and exited with 1. Against Redis it exits with 0.

**Who found it.** An independent model's comparison of the code with the libraries that it uses.

**The cause.** The node only shut the TCP stream. The HTTP port did the same.

**The fix.** Both send close_notify behind their last reply. A connection that is dropped with replies unsent still sends none, which is how its client can tell. Nor is it sent again if the last reply has left the socket without room for it.

**The test.** `tools/defects/tls_ends_unannounced.py`.
