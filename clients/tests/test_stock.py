"""Four stock Redis clients, unmodified and with their default settings."""

import subprocess
import sys

import pytest

from rig import BUILT, PATIENCE, Proxy

PROGRAMS = {
    "redis-py": [sys.executable, f"{BUILT}/redis-py/main.py"],
    "go-redis": [f"{BUILT}/go-redis/main"],
    "ioredis": ["node", f"{BUILT}/ioredis/main.js"],
    "jedis": ["java", "-cp", f"{BUILT}/jedis:{BUILT}/jedis/lib/*", "Main"],
}
# Who sends again, unasked, after losing a reply.
RESEND_COMMANDS = {"redis-py", "go-redis", "ioredis"}
RESEND_BLOCKS = {"redis-py", "ioredis"}

# Ann and Bob live on different shards. `@` makes a name the test's own.
TRADE = (
    "send TXN {ann}@1 IF @{ann} GE 30 HIF @inv{bob} sword EQ +3 HIF @inv{ann} sword ABSENT"
    " ADD @{ann} -30 ADD @{bob} 30 HDEL @inv{bob} sword HSET @inv{ann} sword +3 GET @{ann} GET @nothing"
)
PAYMENT = "send TXN {ann}@1 ADD @{ann} -30 ADD @{bob} 30 GET @{bob}"
BLOCK = "block TXID {ann}@2; DECRBY @{ann} 30; INCRBY @{bob} 30"
TOUR = [
    ("pipe INCRBY @{ann} 100; HSET @inv{bob} sword +3 shield +1; GET @{ann}", "[100 2 100]"),
    (TRADE, "[committed [70 nil]]"),
    (TRADE, "[committed [70 nil]]"),
    (TRADE.replace("@1", "@3").replace("@inv{ann}", "@inv{cat}"), "[aborted guard 2]"),
    (PAYMENT, "error IDREUSED"),
    ("send OUTCOME {ann}@1", "[committed [70 nil]]"),
    ("send PEEK @4", "nil"),
    ("send OUTCOME @4", "[aborted fenced 0]"),
    (BLOCK, "[OK 40 60]"),
    (BLOCK, "[OK 40 60]"),
    ("send MGET @{ann} @{bob}", "[40 60]"),
    ("hash @inv{ann}", "[sword=+3]"),
    ("hash @inv{bob}", "[shield=+1]"),
]

pytestmark = pytest.mark.parametrize("client", PROGRAMS)


@pytest.fixture
def say(client, request):
    def say(port, *lines):
        command = [*PROGRAMS[client], str(port), *(line.replace("@", request.node.name) for line in lines)]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=PATIENCE, check=True)
        return done.stdout.splitlines()

    return say


def test_a_tour_of_transactions(cluster, say):
    shards = {cluster.redis.execute_command("LOCATE", key)[0] for key in ("{ann}", "{bob}")}
    assert len(shards) == 2
    lines, replies = zip(*TOUR)
    assert say(cluster.ports[1], *lines) == list(replies)


@pytest.mark.parametrize(
    "command, line, reply, resenders",
    [("TXN", PAYMENT, "[committed [30]]", RESEND_COMMANDS), ("EXEC", BLOCK, "[OK -30 30]", RESEND_BLOCKS)],
    ids=["txn", "block"],
)
def test_a_trade_whose_reply_is_lost_happens_once(cluster, client, say, command, line, reply, resenders):
    # For a client that does not resend, the program does.
    resends = client in resenders
    lines, replies = ([line], [reply]) if resends else ([line, line], ["lost", reply])
    with Proxy(cluster.ports[0], command) as proxy:
        assert say(proxy.port, *lines, "send MGET @{ann} @{bob}") == [*replies, "[-30 30]"]
        assert proxy.copies == 2
        assert proxy.dropped.endswith(b"30\r\n"), "the first copy committed"


def test_without_an_id_a_lost_reply_pays_twice(cluster, client, say):
    """This is why IDs exist, and it shows that the test above can fail."""
    expected = ["60", "60"] if client in RESEND_COMMANDS else ["lost", "30"]
    with Proxy(cluster.ports[0], "INCRBY") as proxy:
        assert say(proxy.port, "send INCRBY @{bob} 30", "send GET @{bob}") == expected
