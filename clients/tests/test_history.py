"""docs/learn/history.md as the guide shows it, and the two examples that it describes."""

import json
import runpy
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
    text = (DOCS / "learn/history.md").read_text().replace("6379", str(own_cluster.ports[0]))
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
    client.run(Transaction("theft-1").hdel("inv:ann", "sword").hset("inv:eve", "sword", "+3").delete("note").hset("note", "a", "new"))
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


def undo(cluster, *ids, through=None):
    """Reverses these transactions, and returns the report. `through` rewrites their lines on the way."""
    feed = subprocess.check_output([BINARY, "changes", "--host", cluster.hosts[0]], text=True)
    picked = [transaction for transaction in map(through or json.loads, feed.splitlines()) if transaction["id"] in ids]
    assert len(picked) == len(ids)
    lines = "".join(json.dumps(transaction) + "\n" for transaction in picked)
    return subprocess.run([sys.executable, EXAMPLES / "undo.py", *cluster.hosts], input=lines, text=True, stdout=subprocess.PIPE).stdout


def with_history(cluster):
    client = Client(cluster.hosts, decode_responses=True)
    client.insist("HISTORY", "ENABLE", 3600)
    return client


def test_undo_does_not_wind_back_serial_numbers(own_cluster):
    client = with_history(own_cluster)
    for player in ("mal", "ann"):
        client.run(Transaction(player).hadd("drop", "sold", 1).hget("drop", "sold").hset(f"inv:{player}", "crown", "new"))
    client.run(Transaction("potions").hadd("inv:ann", "potion", 3))
    assert "CANNOT be reversed: it may have given out a serial number" in undo(own_cluster, "mal")
    assert undo(own_cluster, "potions") == "potions: reversed\n"
    assert client.insist("HGET", "drop", "sold") == "2"


def test_nor_one_that_the_feed_shows_with_its_old_and_new_values(own_cluster):
    client = with_history(own_cluster)
    client.run(Transaction("open").hset("drop", "price", 10))
    client.run(Transaction("claim").require("drop", "exists").hadd("drop", "sold", 1).hget("drop", "sold"))
    client.run(Transaction("ticket").require("tickets", "!=", 9).add("tickets", 1).get("tickets"))
    client.run(Transaction("next").require("tickets", "==", 1).add("tickets", 1).get("tickets"))
    assert undo(own_cluster, "claim", "ticket", "next").count("it may have given out a serial number") == 3
    assert (client.insist("HGET", "drop", "sold"), client.insist("GET", "tickets")) == ("1", "2")
    client.run(Transaction("loot").hset("inv:ann", "sword", "+3").set("wallet:ann", 5).get("wallet:ann"))
    assert undo(own_cluster, "loot", "open").startswith("loot: reversed\nopen: CANNOT be reversed")


def test_nor_one_from_which_a_later_transaction_has_taken_a_number(own_cluster):
    client = with_history(own_cluster)

    def claim(player):
        return client.run(Transaction(player).hadd("drop", "sold", 1).hget("drop", "sold").hadd(f"inv:{player}", "crown", 1)).values[0]

    client.run(Transaction("gift").hadd("drop", "sold", 1).hadd("inv:mal", "crown", 1))
    client.run(Transaction("restock").hadd("inv:shop", "spare", 5))
    first = claim("ann")
    report = undo(own_cluster, "gift")
    assert claim("bob") != first, report
    assert "CANNOT be reversed: it may have given out a serial number" in report
    assert undo(own_cluster, "restock") == "restock: reversed\n"


def test_nor_one_from_which_a_number_was_taken_under_a_guard(own_cluster):
    client = with_history(own_cluster)

    def claim(player):
        sold = int(client.insist("GET", "sold"))
        assert client.run(Transaction(player).require("sold", "==", sold).add("sold", 1).set(f"crown:{player}", sold + 1))
        return sold + 1

    client.run(Transaction("gift").add("sold", 1))
    first = claim("ann")
    report = undo(own_cluster, "gift")
    assert claim("bob") != first, report
    client.run(Transaction("one").add("inv:spare", 5))
    client.run(Transaction("two").require("inv:spare", "==", 5).add("inv:spare", 5))
    assert undo(own_cluster, "one", "two") == "two: reversed\none: reversed\n"


def test_nor_one_from_which_a_number_was_taken_under_a_comparison_by_size(own_cluster):
    client = with_history(own_cluster)

    def claim(player):
        number = int(client.insist("GET", "sold")) + 1
        assert client.run(Transaction(player).require("sold", "<", number).add("sold", 1).set(f"crown:{player}", number))
        return number

    client.run(Transaction("gift").add("sold", 1))
    first = claim("ann")
    report = undo(own_cluster, "gift")
    assert claim("bob") != first, report
    assert undo(own_cluster, "gift", "ann", "bob").count("it may have given out a serial number") == 3


def test_nor_one_from_which_a_number_is_taken_while_the_script_runs(own_cluster):
    client, numbers = with_history(own_cluster), []
    client.run(Transaction("gift").add("tickets", 1))

    def claim():
        numbers.extend(client.run(Transaction.near("tickets").add("tickets", 1).get("tickets")).values)

    class Overtaken(Client):
        def run(self, transaction):
            claim()
            return super().run(transaction)

    _, (line,) = client.insist("HISTORY", "KEY", "tickets")
    report = runpy.run_path(str(EXAMPLES / "undo.py"))["undo"](Overtaken(own_cluster.hosts), json.loads(line))
    claim()
    assert len(set(numbers)) == len(numbers), report


def test_nor_one_that_another_run_of_the_script_winds_back_meanwhile(own_cluster):
    client, numbers = with_history(own_cluster), []
    client.run(Transaction("gift").add("tickets", 1))
    client.run(Transaction("second").add("tickets", 1))

    def claim():
        numbers.extend(client.run(Transaction.near("tickets").add("tickets", 1).get("tickets")).values)

    class Overtaken(Client):
        def insist(self, *command):
            if command == ("EXISTS", script["marker_of"](second)):
                assert script["undo"](client, second)[0]
                claim()
            return super().insist(*command)

        def run(self, transaction):
            # A script that never asks about the second gift is overtaken just before it commits.
            if not numbers:
                self.insist("EXISTS", script["marker_of"](second))
            return super().run(transaction)

    script = runpy.run_path(str(EXAMPLES / "undo.py"))
    second, gift = map(json.loads, client.insist("HISTORY", "KEY", "tickets")[1])
    report = script["undo"](Overtaken(own_cluster.hosts), gift)
    claim()
    assert len(set(numbers)) == len(numbers), report


def test_nor_one_from_which_a_number_has_been_read_but_not_yet_taken(own_cluster):
    client = with_history(own_cluster)

    def take(player, number):
        return client.run(Transaction(player).require("sold", "<", number).add("sold", 1).set(f"crown:{player}", number))

    client.run(Transaction("gift").add("sold", 1))
    number = int(client.insist("GET", "sold")) + 1
    undo(own_cluster, "gift")
    take("ann", number)
    take("bob", int(client.insist("GET", "sold")) + 1)
    assert client.insist("GET", "crown:ann") != client.insist("GET", "crown:bob")


def test_undo_does_not_make_an_expiring_hash_or_an_expired_key_last_for_ever(own_cluster):
    client = with_history(own_cluster)
    client.run(Transaction("start").hset("rented", "horse", 1).hset("lent", "a", 1).hset("lent", "b", 1).add("wallet:t", 100))
    for key in ("rented", "lent", "wallet:t"):
        client.insist("EXPIRE", key, 1000)
    client.run(Transaction("swap").hset("rented", "dragon", 1).hdel("rented", "horse"))
    client.run(Transaction("return").hdel("lent", "a"))
    client.run(Transaction("spend").add("wallet:t", -30))
    for key in ("lent", "wallet:t"):
        client.insist("PEXPIRE", key, 1)
    eventually(lambda: not client.insist("EXISTS", "lent", "wallet:t"))
    report = undo(own_cluster, "swap", "return", "spend")
    assert report.count("CANNOT be reversed") == 3
    # Its integer would be refused as a serial number too.
    assert "swap: CANNOT be reversed: it changed a hash that expires" in report
    assert client.insist("TTL", "rented") > 0 and not client.insist("EXISTS", "lent", "wallet:t")


def test_undo_does_not_bring_back_a_sorted_set_or_a_list_as_a_hash(own_cluster):
    client, redis = with_history(own_cluster), own_cluster.redis
    redis.zadd("asks", {"sword": 7})
    redis.rpush("mail", "shield")
    assert redis.execute_command("TXN", "sell", "ZREM", "asks", "sword")[0] == "committed"
    redis.pipeline().execute_command("TXID", "take").lpop("mail").execute()
    assert undo(own_cluster, "sell", "take").splitlines() == [
        "take: CANNOT be reversed: it changed a list",
        "sell: CANNOT be reversed: it changed a zset",
    ]
    assert not client.insist("EXISTS", "asks", "mail")


def test_a_huge_amount_is_reversed_exactly_through_a_tool_that_rounds_numbers(own_cluster):
    client = with_history(own_cluster)
    client.run(Transaction("welcome").add("wallet:mal", 100))
    client.run(Transaction("exploit").add("wallet:mal", 2**62 + 500).get("wallet:mal"))
    as_jq_does = lambda line: json.loads(line, parse_int=lambda digits: int(float(digits)))
    assert undo(own_cluster, "exploit", through=as_jq_does) == "exploit: reversed\n"
    assert client.insist("GET", "wallet:mal") == "100"


def test_undo_reverses_a_chargeback(own_cluster):
    client = with_history(own_cluster)
    client.run(Transaction("grants").add("mint", -900).add("wallet:eve", 900))
    client.run(Transaction("charge-back").add("mint", 500).add("wallet:eve", -500))
    assert undo(own_cluster, "charge-back") == "charge-back: reversed\n"
    assert client.insist("MGET", "mint", "wallet:eve") == ["-900", "900"]


def test_the_sqlite_example_keeps_huge_amounts_exactly(own_cluster, tmp_path):
    client, most = with_history(own_cluster), 2**63 - 1
    client.run(Transaction("down").add("n", -most))
    client.run(Transaction("up").add("n", most).add("n", most))
    subprocess.run([sys.executable, EXAMPLES / "feed_to_sqlite.py", tmp_path / "ledger.db", *own_cluster.hosts], check=True)
    with closing(sqlite3.connect(tmp_path / "ledger.db")) as database:
        assert database.execute("SELECT amount FROM changes ORDER BY cursor").fetchall() == [(-most,), (str(2 * most),)]


def test_undo_keeps_a_count_of_zero_only_if_it_was_there_before(own_cluster):
    client = with_history(own_cluster)
    client.run(Transaction("spent").hset("inv:mal", "potion", 0))
    client.run(Transaction("exploit").hadd("inv:mal", "potion", 2).hadd("inv:mal", "crown", 1))
    assert undo(own_cluster, "exploit") == "exploit: reversed\n"
    assert client.insist("HGETALL", "inv:mal") == {"potion": "0"}
