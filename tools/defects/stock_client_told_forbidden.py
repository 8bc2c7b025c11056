"""A game server with a stock client runs one TXN, and takes any reply but a transient error for final. Its script pays to the wallet that
another key names. The node is frozen with the first copy in its socket. At the resend, that key names a wallet that the user may not write,
so it fails. The key changes and the node wakes. The first copy must not pay. The control freezes no node.

A program that follows the last release's documents must keep working, and P4. That release made the failure the ID's outcome.

Cause: every denial left its ID unused, although it can depend on what the script read. See `expand` in core/redis/src/commands/scripts/calls.rs."""

import signal
import time

from rig import CONTROL, Cluster, judge, require, transient

PAY = ("EVAL", "return redis.call('INCRBY', redis.call('GET', 'shop:payee'), 30)", 0, 0)


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        admin, node = cluster.client(1), cluster.processes[0]
        admin.insist("ACL", "SETUSER", "game", "on", ">s3cret", "~shop:*", "+@all")
        admin.insist("SET", "shop:payee", "shop:ann")
        first, other = cluster.client(0, timeout=5), cluster.client(1)
        for client in first, other:
            client.insist("AUTH", "game", "s3cret")
        first.insist("TXN", "shop:first", *PAY)
        admin.insist("MSET", "shop:payee", "bank:bob", "shop:ann", 0)
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
        told, deadline = first("TXN", "shop:second", *PAY), time.monotonic() + 12
        while transient(told) and time.monotonic() < deadline:
            told = other("TXN", "shop:second", *PAY)
        admin.insist("SET", "shop:payee", "shop:ann")
        node.send_signal(signal.SIGCONT)
        time.sleep(5)
        is_refused = not transient(told)
        require(admin.insist("GET", "shop:ann") == b"0" or not is_refused, f"the caller was told '{told!s:.60}', but it has paid")


judge(check)
