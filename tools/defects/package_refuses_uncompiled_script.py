"""During the upgrade from DEFECTS_PREVIOUS, a game server runs one TXN through the new Python package. Its script has the escape `\\xff`,
which the previous release takes. The first copy waits in the socket of a frozen node of that release. The resend reaches an upgraded node,
and gets "ERR Error compiling script", which leaves the ID unused. The package must give up with `Unsettled`, but raised the error as final.
The node wakes, and the first copy pays. The control freezes no node.

docs/clients.md: a call goes on "until the outcome is final", and otherwise gives up with `Unsettled`. P4. CHANGELOG.md does say to rewrite
such a script, so it may fail, but it must not be refused and then commit.

The cause: `Error::may_pass` (core/redis/src/error.rs) has COMPILE_ERROR, and no package's list of errors that concern one copy had it."""

import os
import signal
import time

import rig
from game_programs import GameServer, in_python
from rig import CONTROL, Cluster, SetUpFailed, Skipped, judge, require

SCRIPT = r"redis.call('SET', KEYS[2], '\xff') return redis.call('INCRBY', KEYS[1], 30)"
PROGRAM = f"""
import sys
from tallyport import Client, Unsettled
client = Client(sys.argv[1:])
for id in map(str.strip, sys.stdin):
    try:
        print(client.insist("TXN", id, "EVAL", {SCRIPT!r}, 2, "paid", "flag", 0))
    except Unsettled:
        print("unsettled")
    except Exception as error:
        print("refused:", str(error)[:60])
"""


def check():
    if "DEFECTS_PREVIOUS" not in os.environ:
        raise Skipped("needs the previous release's binary in DEFECTS_PREVIOUS")
    new, rig.BINARY = rig.BINARY, os.environ["DEFECTS_PREVIOUS"]
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        cluster.stop(1, how=signal.SIGINT)
        rig.BINARY = new
        cluster.start(1)
        cluster.settle()
        other, node = cluster.client(2), cluster.processes[0]
        with GameServer(in_python(None, PROGRAM), *map(cluster.address, range(3))) as server:
            if "committed" not in (first := server("first")):
                raise SetUpFailed(f"the first TXN got {first}")
            if not CONTROL:
                node.send_signal(signal.SIGSTOP)
            told = server("second")
            node.send_signal(signal.SIGCONT)
            time.sleep(5)
        outcome = other.insist("PEEK", "second")
        has_paid = outcome and outcome[0] == b"committed"
        require(not (has_paid and told.startswith("refused")), f"the caller was told {told!r}, but the ID is {outcome}")


judge(check)
