"""A game server with a stock client pays by a script under an ID. Its node is frozen with the first copy in its socket. An operator
takes a right away, or flushes the scripts, and the resend gets NOPERM or NOSCRIPT, which look final. The right comes back, or
the script is loaded again, and the node wakes. The first copy must not pay. The control freezes no node and sends no first copy.

Promise: "A transaction takes effect at most once. Its ID has one outcome, which a resend or `OUTCOME` returns from any node."

Cause: both errors leave the ID unused, so that it can be sent again, and nothing tells a late copy from a later resend."""

import signal
import time

from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require, transient

PAY = "return redis.call('INCRBY', KEYS[1], 30)"
CHANGES = {
    "NOPERM": (("ACL", "SETUSER", "game", "resetkeys", "~other:*"), ("ACL", "SETUSER", "game", "~shop:*")),
    "NOSCRIPT": (("SCRIPT", "FLUSH"), ("SCRIPT", "LOAD", PAY)),
}


def pays_after(code: str) -> bool:
    change, change_back = CHANGES[code]
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        admin, node = cluster.client(1), cluster.processes[0]
        admin.insist("ACL", "SETUSER", "game", "on", ">s3cret", "~shop:*", "+@all")
        pay = ("EVALSHA", admin.insist("SCRIPT", "LOAD", PAY), 1, "shop:ann", 0)
        first, other = cluster.client(0, timeout=5), cluster.client(1)
        for client in first, other:
            client.insist("AUTH", "game", "s3cret")
        first.insist("TXN", "shop:first", *pay)
        admin.insist("SET", "shop:ann", 0)
        if not CONTROL:
            node.send_signal(signal.SIGSTOP)
            first("TXN", "shop:second", *pay)
        admin.insist(*change)
        deadline = time.monotonic() + 30
        while transient(told := other("TXN", "shop:second", *pay)) and time.monotonic() < deadline:
            pass
        if transient(told):
            raise SetUpFailed(f"the resend got only {told}")
        admin.insist(*change_back)
        node.send_signal(signal.SIGCONT)
        time.sleep(5)
        return failed(told) and admin.insist("GET", "shop:ann") != b"0"


def check() -> None:
    paid = [code for code in CHANGES if pays_after(code)]
    require(not paid, f"the caller has paid after it was told {paid}")


judge(check)
