"""The shipped HAProxy configuration, in front of the ordinary ports."""

import os
import re
import signal
from pathlib import Path

import redis

from rig import Cluster, eventually, is_open
from trading import Traders

RECIPE = (Path(__file__).parents[2] / "deploy/haproxy.cfg").read_text()


def start_haproxy(cluster, recipe):
    """Runs the recipe with this cluster's addresses."""
    recipe = recipe.replace(":6379\n", f"127.0.0.1:{cluster.spare_port}\n").replace("maxconn 10000", "maxconn 200")
    for number, port in enumerate(cluster.ports, 1):
        recipe = recipe.replace(f"db{number}:6379 port 8379", f"127.0.0.1:{port} port {port + 5}")
    path = Path(cluster.dir, "haproxy.cfg")
    path.write_text(recipe)
    cluster.start(["haproxy", "-db", "-q", "-f", path])
    eventually(lambda: is_open(cluster.spare_port))


def test_clients_of_one_address_trade_through_a_death_a_freeze_and_a_rolling_restart(own_cluster):
    cluster = own_cluster
    start_haproxy(cluster, re.sub(r".*check-ssl.*", "", RECIPE))
    with Traders(cluster, hosts=[f"127.0.0.1:{cluster.spare_port}"]) as traders:
        traders.await_trades()
        cluster.kill(0)
        traders.await_trades()
        cluster.restart(0)
        eventually(cluster.is_healthy)
        os.kill(cluster.pids[1], signal.SIGSTOP)
        try:
            traders.await_trades()
        finally:
            os.kill(cluster.pids[1], signal.SIGCONT)
        for node in range(3):
            eventually(cluster.is_healthy)
            os.kill(cluster.pids[node], signal.SIGTERM)
            cluster.restart(node)
            traders.await_trades()


def test_with_tls_the_checks_close_the_connections_of_a_frozen_node_and_no_others():
    with Cluster(secure=True) as cluster:
        authority = f"{cluster.dir}/certs/ca.crt"
        start_haproxy(cluster, RECIPE.replace("/etc/haproxy/tallyport-ca.crt", authority))
        password = Path(cluster.dir, "certs/admin.password").read_text().strip()
        options = {"ssl_ca_certs": authority, "username": "admin", "password": password, "socket_timeout": None}
        connections = []

        def reaches_every_node():
            connection = redis.SSLConnection(host="127.0.0.1", port=cluster.spare_port, **options)
            connection.send_command("INFO", "server")
            connections.append((connection, int(re.search(rb"process_id:(\d+)", connection.read_response())[1])))
            return {pid for _, pid in connections} == set(cluster.pids)

        # The balancer chooses the node with fewest connections, and may still be counting our probe of its port.
        eventually(reaches_every_node)
        assert len(connections) <= 6

        def is_answered(connection):
            try:
                connection.send_command("PING")
                return connection.read_response() == b"PONG"
            except redis.ConnectionError:
                return False

        try:
            cluster.freeze(0)
            for connection, pid in connections:
                assert is_answered(connection) == (pid != cluster.pids[0])
        finally:
            os.kill(cluster.pids[0], signal.SIGCONT)
