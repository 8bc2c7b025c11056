"""Stock clients in cluster mode, and the two packages, route to leaders and outlive nodes."""

import os
import re
import signal
import sys
import time
from pathlib import Path

import pytest
import redis
from tallyport import Client, Transaction

from cuttable import CuttableCluster
from rig import BUILT, Cluster, eventually, is_open
from trading import CALLERS, PACKAGES, Traders

PROGRAMS = {
    "redis-py": [sys.executable, f"{BUILT}/redis-py/cluster.py"],
    "ioredis": ["node", f"{BUILT}/ioredis/cluster.js", "ioredis"],
    "ioredis-call": ["node", f"{BUILT}/ioredis/cluster.js", "ioredis-call"],
    "go-redis": [f"{BUILT}/go-redis/cluster/main"],
    "jedis": ["java", "-cp", f"{BUILT}/jedis:{BUILT}/jedis/lib/*", "Cluster"],
    "lettuce": ["java", "-cp", f"{BUILT}/lettuce:{BUILT}/lettuce/lib/*", "Cluster"],
} | {language: [*program, "--routed"] for language, program in PACKAGES.items()}
ROUTE_TRADES = set(PROGRAMS) - {"ioredis-call"}
REFRESH_BY_DEFAULT = {"go-redis", *PACKAGES}


def routes(traders, programs):
    """By the nodes' slow logs, each trade's program, the hash tag of its ID, and the node that it went to."""
    hosts, found = traders.cluster.hosts, set()
    nodes = [redis.Redis(port=port, decode_responses=True) for port in traders.cluster.ports]
    for node in nodes:
        node.config_set("slowlog-log-slower-than", 0, "slowlog-max-len", 1000)
        node.slowlog_reset()
    traders.await_trades(each=2)
    for host, node in zip(hosts, nodes):
        entries = (re.match(r"(?i)txn (\S+) ([\w-]+):", entry["command"].decode()) for entry in node.slowlog_get(-1))
        found |= {(trade[2], trade[1].partition("}")[0] + "}", host) for trade in entries if trade and trade[2] in programs}
    return found


def await_routing_by_id(traders):
    """Waits until each program spreads its trades by their IDs' tags. Its map may be stale, which costs only a hop."""

    def are_routed():
        found = routes(traders, ROUTE_TRADES)
        are_spread = all(len({host for name, _, host in found if name == program}) > 1 for program in ROUTE_TRADES)
        return are_spread and len(found) == len({(program, tag) for program, tag, _ in found})

    eventually(are_routed)


def await_routing_to_leaders(traders, programs):
    """Waits until these programs, which refresh their maps, send every trade to its ID's leader, and some to each node."""
    node = redis.Redis(port=traders.cluster.ports[0], decode_responses=True)

    def are_routed():
        seen = routes(traders, programs)
        found = {(program, node.execute_command("LOCATE", tag)[1], host) for program, tag, host in seen}
        return found == {(program, host, host) for program in programs for host in traders.cluster.hosts}

    eventually(are_routed)


@pytest.mark.parametrize("all_refresh", [False, True], ids=["defaults", "refreshing"])
def test_clients_that_know_one_node_trade_through_its_death_and_a_rolling_restart(all_refresh, monkeypatch):
    if all_refresh:
        monkeypatch.setenv("REFRESH_SECONDS", "5")
    refreshing = ROUTE_TRADES if all_refresh else REFRESH_BY_DEFAULT
    # With these few shards, the callers' hash tags fall on every one.
    with Cluster(shards=6) as cluster, Traders(cluster, PROGRAMS, cluster.cluster_mode_hosts[:1]) as traders:
        await_routing_by_id(traders)
        await_routing_to_leaders(traders, refreshing)
        cluster.kill(0)
        traders.await_trades()
        cluster.restart(0)
        for node in range(3):
            eventually(cluster.is_healthy)
            os.kill(cluster.pids[node], signal.SIGTERM)
            cluster.restart(node)
            traders.await_trades()
        await_routing_to_leaders(traders, refreshing)


def cut_off(traders, node):
    """Cuts a node off until all callers have left it. No request is under way as the cut begins, since a client
    may time out on one that is in doubt, and repeat it for that reason."""
    cluster = traders.cluster
    for process in traders.processes:
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    cluster.cut_off = node
    for process in traders.processes:
        process.send_signal(signal.SIGCONT)
    eventually(lambda: not is_open(cluster.ports[node] + 10))
    traders.await_trades()
    assert [is_open(port + 10) for port in cluster.ports] == [other != node for other in range(3)]
    cluster.cut_off = -1
    eventually(lambda: is_open(cluster.ports[node] + 10) and cluster.is_healthy())


@pytest.mark.parametrize("all_refresh", [False, True], ids=["defaults", "refreshing"])
def test_clients_leave_a_node_that_is_cut_off_and_come_back_to_it(all_refresh, monkeypatch):
    if all_refresh:
        monkeypatch.setenv("REFRESH_SECONDS", "5")
    with CuttableCluster(shards=6) as cluster, Traders(cluster, PROGRAMS, cluster.cluster_mode_hosts[:1]) as traders:
        await_routing_by_id(traders)
        cut_off(traders, 0)
        await_routing_to_leaders(traders, ROUTE_TRADES if all_refresh else REFRESH_BY_DEFAULT)
        if not all_refresh:
            # The others fetch a map only when a node fails them. ioredis does not notice one that
            # leaves with no command unanswered, so only its periodic refresh is sure to bring it back.
            cut_off(traders, 1)
            on_first = {(program, cluster.hosts[0]) for program in ROUTE_TRADES - {"ioredis"}}
            eventually(lambda: on_first <= {(program, host) for program, _, host in routes(traders, ROUTE_TRADES)})
        with Client(cluster.hosts) as client:
            for program in set(PROGRAMS) - set(PACKAGES):
                for log in client.insist("MGET", *[f"{program}:{it}:payer:{{p{it}}}:log" for it in CALLERS]):
                    entries = [int(entry) for entry in re.findall(r"\d+", str(log))]
                    assert entries and entries == sorted(set(entries)), program


def test_redis_py_runs_pipelines_and_blocks(cluster):
    with redis.RedisCluster.from_url(f"redis://{cluster.cluster_mode_hosts[0]}", decode_responses=True) as client:
        pipeline = client.pipeline()
        for number in range(50):
            pipeline.incr(f"piped:{number}").get(f"piped:{number}")
        assert pipeline.execute() == [1, "1"] * 50
        for _ in range(2):
            block = client.pipeline(transaction=True)
            block.execute_command("TXID", "{blocked}1")
            assert block.incr("{blocked}a").incr("{blocked}b").execute()[1:] == [1, 1]
        assert client.execute_command("OUTCOME", "{blocked}1")[0] == "committed"
        assert {node["flags"] for node in client.cluster_nodes().values()} == {"master", "myself,master"}
        assert len(client.cluster_shards()) == len(client.cluster_slots())


def test_the_port_has_tls_and_users():
    with Cluster(secure=True) as cluster:
        tls = {"ssl": True, "ssl_ca_certs": f"{cluster.dir}/certs/ca.crt"}
        login = {"username": "admin", "password": Path(cluster.dir, "certs/admin.password").read_text().strip()}
        host, port = cluster.cluster_mode_hosts[0].split(":")
        with pytest.raises(redis.AuthenticationError):
            redis.Redis(host, port, **tls).execute_command("CLUSTER", "SLOTS")
        stock = redis.RedisCluster(host, port, **tls, **login)
        with stock, Client(cluster.cluster_mode_hosts[:1], routed=True, **tls, **login) as own:
            for number in range(20):
                assert own.run(Transaction.near(f"k{number}").add(f"k{number}", number)).committed
                assert int(stock.get(f"k{number}")) == number
