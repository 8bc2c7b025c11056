"""An admin sets a user's password by `ACL SETUSER name reset on >password ...`, as provisioning tools do. (VARIANT=resetpass
sends `resetpass >password`.) Just afterwards, admins on the other nodes each edit another user. They poll only to time that.
Nothing fails. Yet some edits answer "UNKNOWN the change may have been made, and then undone by another", though nobody else
touches that user and the password works. The control makes the other edits once the first has been answered.

Promise (docs/operate/security.md): the answer is UNKNOWN if the map's group or a shard is down, or if another change "may
have undone it". 13d55cdb: "edits that merely race still succeed", which concurrent_user_edits.py checks without passwords.

Cause: when a node passes over its own edition, `commit` (shell/server/src/auth/edit.rs) applies the edit to the latest
table, and takes it to be in force only if nothing changes. After `reset` or `resetpass`, `>password` is hashed with a new
salt, so the tables always differ."""

import itertools
import os
import random
import time

from rig import CONTROL, Cluster, judge, require

RESET = os.environ.get("VARIANT", "reset")


def check():
    with Cluster(size=5, shards=3, memory_mib=512) as cluster:
        cluster.settle()
        clients, deadline = [cluster.client(node) for node in range(5)], time.monotonic() + 60
        for number in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(1)):
            setter, *others = clients = random.sample(clients, 5)
            old, limit = others[0]("ACL", "GETUSER", "shop"), time.monotonic() + 3
            setter.send([("ACL", "SETUSER", "shop", RESET, "on", f">secret-{number}", "~*", "+@read")])
            reply = CONTROL and setter.receive()
            while others[0]("ACL", "GETUSER", "shop") == old and time.monotonic() < limit:
                pass
            for other in others:
                other.send([("ACL", "SETUSER", f"other-{other.port}", "on" if number % 2 else "off")])
            reply, *_ = reply or setter.receive(), [other.receive() for other in others]
            if "undone" in reply:
                login = cluster.client()("AUTH", "shop", f"secret-{number}")
                require(login != "OK", f"edit {number} is in force, and nobody else touched its user, but it got: {reply}")


judge(check)
