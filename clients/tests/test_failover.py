"""The Python, TypeScript and Go packages trade side by side while nodes fail, and every coin is counted."""

import itertools
import os
import signal

from rig import Cluster, eventually
from trading import CALLERS, Traders


def test_callers_leave_a_frozen_node_and_what_it_runs_on_waking_has_no_second_effect(own_cluster):
    frozen = own_cluster.hosts[0]
    with Traders(own_cluster) as traders:
        assert traders.await_trades() == [{frozen}, {frozen}, {frozen}]
        try:
            own_cluster.freeze(0)
            traders.await_trades()
            assert not any(frozen in hosts for hosts in traders.await_trades())
        finally:
            os.kill(own_cluster.pids[0], signal.SIGCONT)
        eventually(own_cluster.is_healthy)
        traders.await_trades()


def test_callers_carry_on_through_a_rolling_restart(own_cluster):
    with Traders(own_cluster) as traders:
        for node in range(3):
            traders.await_trades()
            os.kill(own_cluster.pids[node], signal.SIGTERM)
            own_cluster.restart(node)
            eventually(own_cluster.is_healthy)
        traders.await_trades()


def test_callers_of_a_lost_shard_wait_for_it_and_the_others_stay_on_their_node():
    with Cluster(nodes=5, shards=10) as cluster, Traders(cluster) as traders:
        traders.await_trades()
        replicas = [cluster.redis.execute_command("LOCATE", f"p{tag}")[2] for tag in range(len(CALLERS) + 1)]

        def unaffected_by(pair):
            is_lost = [all(cluster.hosts[node] in hosts for node in pair) for hosts in replicas]
            return [caller for caller in CALLERS if not any(is_lost[caller : caller + 2])]

        pairs = [pair for pair in itertools.combinations(range(1, 5), 2) if len(unaffected_by(pair)) < len(CALLERS)]
        pair = max(pairs, key=lambda pair: len(unaffected_by(pair)))
        assert unaffected_by(pair)
        for node in pair:
            cluster.kill(node)
        # For the first seconds nobody can tell the loss from an election. After that, refusals come at once.
        traders.await_trades(unaffected_by(pair), each=200)
        assert [len(hosts) for hosts in traders.await_trades(unaffected_by(pair), each=200)] == [1, 1, 1]
        for node in pair:
            cluster.restart(node)
        traders.await_trades()


def test_callers_pass_over_an_address_at_which_another_cluster_answers(own_cluster):
    first, *others = own_cluster.hosts
    with Cluster(nodes=1) as stranger, Traders(own_cluster, hosts=[first, *stranger.hosts, *others]) as traders:
        traders.await_trades()
        own_cluster.kill(0)
        traders.await_trades()
