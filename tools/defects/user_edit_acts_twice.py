"""One admin sends `ACL SETUSER` once, through one node. Another admin sees the new user on a second node, and deletes
it: `ACL DELUSER` answers 1. Nothing fails, and nobody sends anything again. Yet now and then the user is back, logs
in, and empties a wallet, because the one SETUSER has acted twice. Any other revocation can be undone in the same way.

Promise (P97; docs/operate/security.md): after `ACL` has acknowledged a revocation, nobody can use that right.

Cause: `commit` (shell/server/src/auth/edit.rs) knows that its table was taken only if it sees exactly that edition.
If it next sees a later one, it applies the edit again, on top of the changes that came after its first commit. A
node that is paused or cut off for under 2 s should widen the window.
The control waits for SETUSER's reply before it deletes."""

import itertools
import threading
import time

from rig import CONTROL, Cluster, judge, require


def check():
    with Cluster(shards=3, memory_mib=512) as cluster:
        cluster.settle()
        cluster.client().insist("SET", "wallet", 100)
        deadline, returned = time.monotonic() + (30 if CONTROL else 90), []

        def make_and_delete(lane):
            maker, deleter = cluster.client(lane), cluster.client((lane + 1) % 3)
            for name in (f"temp-{lane}-{number}" for number in itertools.count(1)):
                if returned or time.monotonic() > deadline:
                    return
                maker.send([("ACL", "SETUSER", name, "on", "nopass", "~*", "+@read", "+@write")])
                made = CONTROL and maker.receive()
                while deleter("ACL", "GETUSER", name) is None and time.monotonic() < deadline:
                    pass
                if (deleter("ACL", "DELUSER", name), made or maker.receive()) == (1, "OK"):
                    returned.extend([name] if deleter("ACL", "GETUSER", name) else [])

        lanes = [threading.Thread(target=make_and_delete, args=(lane,)) for lane in range(3)]
        for lane in lanes:
            lane.start()
        for lane in lanes:
            lane.join()
        time.sleep(3)
        for name in returned:
            replies = cluster.client().pipeline([("AUTH", name, "any"), ("DECRBY", "wallet", 100)])
            seen = f"3 s after DELUSER answered 1, the AUTH and DECRBY of {name} get {replies}"
            require(replies[0] != "OK", f"with no fault and one SETUSER, {seen}")


judge(check)
