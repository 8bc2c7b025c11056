"""The Python and TypeScript packages trade side by side while nodes fail, and every coin is counted."""

import itertools
import os
import signal
import subprocess
import sys
import threading
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from tallyport import Client

from rig import BUILT, PATIENCE, Cluster, eventually

CALLERS = range(24)
PROGRAMS = {
    "python": [sys.executable, Path(__file__).with_name("traders.py")],
    "typescript": ["node", f"{BUILT}/typescript/dist/test/traders.js"],
}


class Traders(ExitStack):
    """Runs traders.py and its TypeScript twin. On leaving, it checks each wallet against what they were told."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster, self.processes = cluster, []
        # For each language, a (caller, ending, host in use) for each trade.
        self.reports = {language: [] for language in PROGRAMS}
        for language, program in PROGRAMS.items():
            command = [*program, str(len(CALLERS)), *cluster.hosts]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            reader = threading.Thread(target=self.reports[language].extend, args=[map(str.split, process.stdout)])
            reader.start()
            self.callback(reader.join)
            self.callback(process.kill)
            self.processes.append(process)

    def await_trades(self, callers=CALLERS, each=10):
        """Waits for further trades by each of these callers. Returns the hosts that each client used meanwhile."""
        starts = {language: len(reports) for language, reports in self.reports.items()}

        def have_traded(language):
            assert all(process.poll() is None for process in self.processes)
            counts = Counter(int(caller) for caller, _, _ in self.reports[language][starts[language] :])
            return all(counts[caller] >= each for caller in callers)

        eventually(lambda: all(map(have_traded, PROGRAMS)))
        return [{host for _, _, host in self.reports[language][start:]} for language, start in starts.items()]

    def __exit__(self, failure, *rest):
        try:
            if not failure:
                for process in self.processes:
                    process.stdin.close()
                assert [process.wait(PATIENCE) for process in self.processes] == [0, 0]
        finally:
            super().__exit__(failure, *rest)
        if not failure:
            self.check_wallets()

    def check_wallets(self):
        with Client(self.cluster.hosts, patience=PATIENCE) as client:
            for (language, reports), caller in itertools.product(self.reports.items(), CALLERS):
                endings = [ending for number, ending, _ in reports if int(number) == caller]
                assert set(endings) == {"committed"}
                wallets = f"{language}:{caller}:payer:{{p{caller}}}", f"{language}:{caller}:payee:{{p{caller + 1}}}"
                assert list(map(int, client.insist("MGET", *wallets))) == [-len(endings), len(endings)]


def test_callers_leave_a_frozen_node_and_what_it_runs_on_waking_has_no_second_effect(own_cluster):
    frozen = own_cluster.hosts[0]
    with Traders(own_cluster) as traders:
        assert traders.await_trades() == [{frozen}, {frozen}]
        os.kill(own_cluster.pids[0], signal.SIGSTOP)
        try:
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
        assert [len(hosts) for hosts in traders.await_trades(unaffected_by(pair), each=200)] == [1, 1]
        for node in pair:
            cluster.restart(node)
        traders.await_trades()
