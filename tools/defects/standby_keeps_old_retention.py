"""The first cluster goes from a short retention period to `RETENTION 0`. Just as `restore --follow` passes that on,
some of the standby's shards have an outage, during which the command is killed. They return, the command is run
again, and the standby is promoted. Those shards have kept the short period, so they retire outcomes for good.
A proxy in front of the command only times the outage, and changes no byte.

Promise (P175, P190, P22; docs/operate/standby.md): the standby takes "each later change" to the settings, "You may
kill it at any moment and run it again", and an ID that the standby has "gets its first reply".

Cause: `give_to` (shell/cli/src/backup/settings.rs) compares only shard 0's periods with the backup's, so it never
sends a half finished `RETENTION` again. The same goes for `HISTORY ENABLE`, and for a plain restore.
The control has the outage, but kills the command only after it."""

import re
import signal
import socket
import threading
import time
from contextlib import suppress

from backups import Backup
from rig import CONTROL, PORT, Cluster, Skipped, failed, judge, require
from standbys import Follower, set_up, switch_over

PROXY, PERIOD = PORT + 45, 8
# The plain command, or the end of an order to the shards: `Settings`, its epoch, `Retain`, 0 seconds and the time.
KEEP_FOR_EVER = re.compile(rb"RETENTION\r\n\$1\r\n0|\x09[\x80-\xff]*[\x01-\x7f]\x02\x00[\x80-\xff]{5}[\x01-\x7f]\r\n")


def relay(source, sink, watch):
    with suppress(OSError):
        while data := source.recv(65536):
            watch(data)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def serve(listener, port, watch):
    with suppress(OSError):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            threading.Thread(target=relay, args=(near, far, watch), daemon=True).start()
            threading.Thread(target=relay, args=(far, near, len), daemon=True).start()


class Proxied(Cluster):
    def address(self, node):
        return f"127.0.0.1:{PROXY}" if node == 0 and 0 in self.processes else super().address(node)


def check():
    victims, has_paused = [], threading.Event()

    def watch(data):
        if victims and KEEP_FOR_EVER.search(data) and not has_paused.is_set():
            for victim in victims:
                victim.send_signal(signal.SIGSTOP)
            has_paused.set()

    listener = socket.create_server(("127.0.0.1", PROXY))
    threading.Thread(target=serve, args=(listener, PORT + 20, watch), daemon=True).start()
    with Cluster(size=1, shards=2) as first, Proxied(size=5, shards=10, memory_mib=512, port=PORT + 20) as standby:
        first.client().insist("RETENTION", PERIOD)
        backup = Backup(first, "--follow").await_snapshot()
        standby.settle()
        follower = Follower(standby, backup.folder).await_following()

        holders = [set(standby.locate(tag)[2]) for tag in standby.tags]
        pairs = [set(sorted(nodes - {0})[-2:]) for nodes in holders]
        victims += [standby.processes[node] for node in min(pairs, key=lambda pair: len(pair & holders[0]))]
        first.client().insist("RETENTION", 0)
        if not has_paused.wait(20):
            raise Skipped("the change did not pass the proxy")
        time.sleep(4)
        if not CONTROL:
            follower.process.kill()
        time.sleep(3)
        down = [node for node in range(5) if standby.processes[node] in victims]
        standby.stop(*down)
        standby.start(*down)
        set_up(40, standby.unhealthy, "after the outage")
        time.sleep(3)
        follower.process.kill()
        Follower(standby, backup.folder).await_following()

        stamp = f"{int(time.time() * 1000):012x}"
        names = [f"{tag}{stamp[:8]}-{stamp[8:]}-7cc3-98c4-dc0c0c07398f" for tag in standby.tags]
        for name in names:
            first.client().insist("TXN", name, "ADD", "wallet", 1)
        switch_over(backup, standby)
        time.sleep(PERIOD + 6)
        old, new = ([cluster.client()("PEEK", name) for name in names] for cluster in (first, standby))
        errors = [reply.code for reply in new if failed(reply)]
        require(old == new, f"the first cluster has all 10 outcomes, but the promoted one answers {errors}")


judge(check)
