"""Stock redis-py, with its default retries, sends one pipeline of 30,000 INCRs (1.9 MB) over TLS on a link of 1 Mbit/s.
Its node is paused for three seconds. Writes may be refused, but no key may be counted twice.

docs/reference/commands.md: after a standstill the node "does not close one that may be sending a single long pipeline,
since its client might repeat all of that". Instead it hangs up after nine seconds, redis-py sends the pipeline again,
and reports success with the INCRs from before the pause made twice.

Cause: Backlog::has_ended (core/connections/src/clients/backlog.rs) takes an arrival as whole if the session is between
commands. A segment within a TLS record gives the session nothing, and redis-py ends each record with a command. So
every segment counts as a small arrival of whole commands. note_arrival and note_silence ignore Inflow::is_within_record.
The control leaves out TLS."""

import signal
import socket
import threading
import time
from collections import Counter

import redis

from rig import CONTROL, Cluster, judge, require
from secure import SecureCluster

WRITES, PAUSE, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 30_000, 3, 125_000, 47


def pause(node):
    time.sleep(2)
    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    node.send_signal(signal.SIGCONT)


def check():
    with (Cluster if CONTROL else SecureCluster)(memory_mib=512) as cluster:
        cluster.settle()
        tls = {}
        if not CONTROL:
            user, password = cluster.admin
            tls = dict(ssl=True, ssl_ca_certs=str(cluster.certs / "ca.crt"), username=user, password=password)
        # These two socket options only make loopback behave as a slow Ethernet link.
        link = dict(socket_keepalive=True, socket_keepalive_options={socket.TCP_MAXSEG: 1460})
        client = redis.Redis("localhost", cluster.port, **link, **tls)
        connection = client.connection_pool.get_connection()
        connection._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
        client.connection_pool.release(connection)
        first_id = client.client_id()
        keys = [f"{{coins}}{n:036}" for n in range(WRITES)]
        pipeline = client.pipeline(transaction=False)
        for key in keys:
            pipeline.execute_command("INCR", key)
        threading.Thread(target=pause, args=[cluster.processes[0]], daemon=True).start()
        refused = sum(isinstance(reply, Exception) for reply in pipeline.execute(raise_on_error=False))
        other, counts = cluster.client(1), Counter()
        for first in range(0, WRITES, 1000):
            counts.update(int(value or 0) for value in other.insist("MGET", *keys[first : first + 1000]))
        require(
            max(counts) == 1,
            f"of {WRITES} keys that were each sent one INCR, so many hold each value: {dict(counts)}; "
            f"{refused} errors were reported, and the connection was replaced: {client.client_id() != first_id}",
        )


judge(check)
