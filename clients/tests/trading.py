"""Runs programs that trade, and checks every coin against what they were told."""

import itertools
import os
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from tallyport import Client

from rig import BUILT, PATIENCE, eventually

CALLERS = range(24)
PACKAGES = {
    "python": [sys.executable, Path(__file__).with_name("traders.py")],
    "typescript": ["node", f"{BUILT}/typescript/dist/test/traders.js"],
    "go": [f"{BUILT}/go/traders"],
}


class Traders(ExitStack):
    """Runs traders.py and programs like it. On leaving, it checks each wallet against what they were told."""

    def __init__(self, cluster, programs=PACKAGES, hosts=None):
        super().__init__()
        self.cluster, self.processes, self.outputs = cluster, [], {}
        # For each language, a (caller, ending, host in use) for each trade.
        self.reports = {language: [] for language in programs}
        for language, program in programs.items():
            command = [*program, str(len(CALLERS)), *(hosts or cluster.hosts)]
            output = self.enter_context(tempfile.NamedTemporaryFile(prefix="tallyport-test."))
            self.outputs[language] = self.enter_context(open(output.name, "rb"))
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)
            self.callback(process.kill)
            self.processes.append(process)

    def read_reports(self):
        """Takes every whole line that has been printed, so that no old trade passes for a new one."""
        for language, output in self.outputs.items():
            *lines, unfinished = output.read().split(b"\n")
            output.seek(-len(unfinished), os.SEEK_CUR)
            self.reports[language] += [line.decode().split() for line in lines]

    def await_trades(self, callers=CALLERS, each=10):
        """Waits for further trades by each of these callers. Returns the hosts that each client used meanwhile."""
        self.read_reports()
        starts = {language: len(reports) for language, reports in self.reports.items()}

        def have_traded(language):
            assert all(process.poll() is None for process in self.processes)
            self.read_reports()
            counts = Counter(int(caller) for caller, _, _ in self.reports[language][starts[language] :])
            return all(counts[caller] >= each for caller in callers)

        eventually(lambda: all(map(have_traded, self.reports)))
        return [{host for _, _, host in self.reports[language][start:]} for language, start in starts.items()]

    def __exit__(self, failure, *rest):
        try:
            if not failure:
                for process in self.processes:
                    process.stdin.close()
                codes = [process.wait(PATIENCE) for process in self.processes]
                assert not any(codes), dict(zip(self.reports, codes))
                self.read_reports()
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
