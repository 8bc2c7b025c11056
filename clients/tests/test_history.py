"""docs/history.md as the guide shows it, and the two examples that it describes."""

import json
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from tallyport import Client, Transaction

from rig import BINARY, eventually
from terminal import DOCS, Terminal

EXAMPLES = DOCS.parent / "clients/python/examples"


def test_every_command_prints_what_the_guide_shows(own_cluster, tmp_path):
    text = (DOCS / "history.md").read_text().replace("6379", str(own_cluster.ports[0]))
    with Terminal(tmp_path) as terminal:
        terminal.follow(text.replace("python clients/python/examples", f"{sys.executable} {EXAMPLES}"))


def test_the_sqlite_example_loads_each_transaction_once_although_it_and_a_node_are_killed(own_cluster, tmp_path):
    client, done, path = Client(own_cluster.hosts), threading.Event(), tmp_path / "ledger.db"
    client.insist("HISTORY", "ENABLE", 3600)
    loader = [sys.executable, EXAMPLES / "feed_to_sqlite.py", path, *own_cluster.hosts]

    def query(sql):
        with closing(sqlite3.connect(path)) as database:
            return database.execute(sql).fetchall()

    def loaded():
        with suppress(sqlite3.OperationalError):
            return query("SELECT count(*) FROM transactions")[0][0]
        return 0

    def trade(player):
        ids = []
        while not done.is_set():
            payment = Transaction.near(f"wallet:{player}").add(f"wallet:{player}", -3).add(f"wallet:{len(ids) % 7}", 3)
            assert client.run(payment.set(b"\xff", b"\x00\xfe")).committed
            ids.append(payment.id)
            time.sleep(0.002)
        return ids

    with ThreadPoolExecutor(4) as pool:
        try:
            traders = [pool.submit(trade, player) for player in range(4)]
            for round in range(4):
                before, process = loaded(), own_cluster.start([*loader, "--follow"])
                eventually(lambda: loaded() > before + 50)
                process.kill()
                process.wait()
                if round == 1:
                    own_cluster.kill(0)
        finally:
            done.set()
    subprocess.run(loader, check=True)

    assert sorted(id for (id,) in query("SELECT id FROM transactions")) == sorted(sum((it.result() for it in traders), []))
    for key, total in query("SELECT key, sum(amount) FROM changes WHERE amount GROUP BY key"):
        assert int(client.insist("GET", key)) == total
    assert query("SELECT DISTINCT after FROM changes WHERE key = x'ff'") == [(b"\x00\xfe",)]


def test_undo_takes_back_an_item_only_while_it_is_where_the_exploit_left_it(own_cluster):
    client = Client(own_cluster.hosts, decode_responses=True)
    client.insist("HISTORY", "ENABLE", 3600)
    client.run(Transaction("start").hset("inv:ann", "sword", "+3").hset("inv:ann", "bow", "+1").set("note", "old"))
    client.run(Transaction("theft-1").hdel("inv:ann", "sword").hset("inv:eve", "sword", "+3").delete("note").hset("note", "a", 1))
    client.run(Transaction("theft-2").hdel("inv:ann", "bow").hset("inv:eve", "bow", "+1"))
    client.run(Transaction("sale").hdel("inv:eve", "bow").hset("inv:bob", "bow", "+1"))

    feed = subprocess.check_output([BINARY, "changes", "--host", own_cluster.hosts[1]], text=True)
    thefts = "".join(line for line in feed.splitlines(True) if json.loads(line)["id"].startswith("theft"))
    report = subprocess.run([sys.executable, EXAMPLES / "undo.py", *own_cluster.hosts], input=thefts, text=True, capture_output=True)
    assert report.stdout == "theft-2: CANNOT be reversed: guard at HIF inv:eve bow EQ +1\ntheft-1: reversed\n"
    assert report.returncode == 1
    redis = own_cluster.redis
    assert [redis.hgetall(f"inv:{name}") for name in ("ann", "eve", "bob")] == [{"sword": "+3"}, {}, {"bow": "+1"}]
    assert redis.get("note") == "old"


def test_undo_does_not_make_an_expiring_string_last_for_ever(own_cluster):
    redis, host = own_cluster.redis, own_cluster.hosts[0]
    Client([host]).insist("HISTORY", "ENABLE", 3600)
    redis.set("boost", 1, ex=1000)
    redis.set("boost", 99, keepttl=True)
    line = subprocess.check_output([BINARY, "history", "key", "boost", "--host", host, "--json", "--limit", "1"], text=True)
    report = subprocess.run([sys.executable, EXAMPLES / "undo.py", host], input=line, text=True, capture_output=True)
    assert "CANNOT be reversed: it changed a string that expires" in report.stdout
    assert redis.ttl("boost") > 0
