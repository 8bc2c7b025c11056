"""valkey-py's cluster client, with its default retries, sends one pipeline of INCRs on a slow link. The commands have one
length, which divides the link's segments. The first commit, and then the node is cut off for a while. It ends the connection
in mid-pipeline, though input never pauses. The client sends all of it again, and counts keys twice.

docs/clients.md: a node that is cut off "ends a connection only between pipelines".

Cause: `Session::may_multiplex` (core/redis/src/session/repeats.rs) trusts every library name but redis-py and go-redis, so
`Departure::may_end` again judges by the input's shape. valkey-py is a fork of redis-py, which stands in for it under that
name where it is not installed. The control gives the name redis-py."""

import socket
import subprocess
import threading
import time
from collections import Counter

try:
    from valkey import ValkeyCluster as ClusterClient
except ImportError:
    from redis import RedisCluster as ClusterClient

from overtaken_redirect import RoutingCluster, cut_off_first_node, mend
from rig import CONTROL, judge, require, unshare

# Each command has 60 bytes, and each segment 1,440, as behind PPPoE.
WRITES, SEGMENT, BYTES_PER_SECOND, SO_MAX_PACING_RATE = 12_000, 1452, 50_000, 47


def cut(cluster):
    time.sleep(1)
    cut_off_first_node(cluster)
    time.sleep(4)
    mend(cluster)


def check():
    unshare("--net", "ip")
    subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "1"], check=True)
    with RoutingCluster(memory_mib=512) as cluster:
        cluster.settle()
        # The two socket options only make loopback behave as a slow link.
        link = dict(socket_keepalive=True, socket_keepalive_options={socket.TCP_MAXSEG: SEGMENT}, socket_timeout=60)
        client = ClusterClient("127.0.0.1", cluster.cluster_port(0), lib_name="redis-py" if CONTROL else "valkey-py", **link)
        tags = (f"{{{n:03}}}" for n in range(1000))
        tag = next(it for it in tags if client.get_node_from_key(it).port == cluster.cluster_port(0))
        master = client.get_node_from_key(tag)
        node = getattr(master, "valkey_connection", None) or master.redis_connection
        node.ping()
        for connection in node.connection_pool._available_connections:
            connection._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, BYTES_PER_SECOND)
        keys = [f"{tag}{n:034}" for n in range(WRITES)]
        pipeline = client.pipeline()
        for key in keys:
            pipeline.execute_command("INCR", key)
        threading.Thread(target=cut, args=[cluster], daemon=True).start()
        errors = sum(isinstance(reply, Exception) for reply in pipeline.execute(raise_on_error=False))
        other, counts = cluster.client(1), Counter()
        for first in range(0, WRITES, 1000):
            counts.update(int(value or 0) for value in other.insist("MGET", *keys[first : first + 1000]))
        require(max(counts) == 1, f"of keys that were each sent one INCR, so many hold each value: {dict(counts)}; {errors} errors")


judge(check)
