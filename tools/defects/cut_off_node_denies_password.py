"""A node is cut off, and a password is then added through another. The first cannot know of it, so it must not say that
the password is wrong, which a stock client takes as final. In the control the password is added before the cut.

Cause: a node judges a login by the users that it has, however long it has been out of touch."""

from __future__ import annotations

import time

from cut_off_node_locks_clients_out import Cuttable
from rig import CONTROL, failed, judge, require


def check() -> None:
    with Cuttable(memory_mib=512) as cluster:
        cluster.settle()
        admin = cluster.client(1)
        admin.insist("ACL", "SETUSER", "game", "on", ">old", "~*", "+@read", *[">new"] * CONTROL)
        cluster.cut()
        time.sleep(4)
        admin.insist("ACL", "SETUSER", "game", ">new")
        reply = cluster.client(0)("AUTH", "game", "new")
        require(not failed(reply) or reply.code != "WRONGPASS", "the node calls a right password wrong")


judge(check)
