"""A node with four workers is paused for a moment, and an admin is deleted meanwhile. After the `OK`, that
admin's connections to the paused node send `HISTORY DISABLE`, each behind a different number of pings.
None of them may take effect (docs/operate/security.md).

One worker passed such a request to another, which had already taken up the new users, and so sent it
on as if it had been let in under those (shell/server/src/worker/driver.rs). The control has one worker."""

import signal
import time

from rig import CONTROL, Cluster, encode, judge, require

ROUNDS, CONNECTIONS = 6, 200


class Workers(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--threads": 1 if CONTROL else 4}


def check():
    inputs = [b"PING\r\n" * 15 * n + encode(("HISTORY", "DISABLE")) for n in range(CONNECTIONS)]
    with Workers(shards=2, memory_mib=256) as cluster:
        admin, paused = cluster.client(), cluster.processes[2]
        admin.insist("HISTORY", "ENABLE", 86400)
        for number in range(ROUNDS):
            admin.insist("ACL", "SETUSER", "rogue", "on", "nopass", "~*", "+@all")
            cluster.settle()
            rogues = [cluster.client(2) for _ in inputs]
            for rogue in rogues:
                rogue.insist("AUTH", "rogue", "any")
            paused.send_signal(signal.SIGSTOP)
            admin.insist("ACL", "DELUSER", "rogue")
            for rogue, text in zip(rogues, inputs):
                rogue.socket.sendall(text)
            paused.send_signal(signal.SIGCONT)
            time.sleep(3)
            reply = admin("CHANGES", "NOW")
            is_off = isinstance(reply, str) and reply.startswith("NOHISTORY")
            require(not is_off, f"a deleted admin turned history off, in round {number + 1}")
            for rogue in rogues:
                rogue.close()


judge(check)
