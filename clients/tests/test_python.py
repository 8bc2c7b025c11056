"""The Python package and its example."""

import os
import runpy
import signal
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis
from tallyport import Client, Outcome, Transaction, Unsettled

from rig import BUILT, PATIENCE, Proxy, eventually


def payment():
    return Transaction.near("{ann}").add("coins:{ann}", -1).add("coins:{bob}", 1)


def test_an_id_lives_beside_its_key_and_fits_the_limit():
    assert Transaction.near("wallet:{ann}").id.startswith("{ann}")
    assert Transaction.near("stock").id.startswith("{stock}")
    assert len(Transaction.near("k" * 90).id) == 128
    assert uuid.UUID(Transaction.near("é" * 46).id).version == 7
    assert len({Transaction.near("stock").id for _ in range(1000)}) == 1000


@pytest.mark.parametrize("options", [{}, {"protocol": 2, "decode_responses": True}], ids=["bytes", "text"])
def test_every_clause_and_every_kind_of_ending(cluster, options):
    every = Transaction.near("n").set("n", 5).add("n", 2).hset("h", "f", "x").hadd("h", "g", 3)
    for test, value in [(">", 6), (">=", 7), ("<=", 7), ("<", 8), ("==", 7), ("!=", 8), ("exists", None)]:
        every = every.require("n", test, value)
    every = every.hdel("h", "f").require_field("h", "f", "absent").get("n").hget("h", "g")
    every = every.delete("n").delete("h").get("n")
    committed = Outcome(True, ("7", "3", None) if options else (b"7", b"3", None))
    with Client(cluster.hosts, **options) as client:
        assert client.peek(every.id) is None
        assert client.run(every) == client.peek(every.id) == client.outcome(every.id) == committed
        with pytest.raises(redis.ResponseError, match="IDREUSED"):
            client.run(every.get("n"))

        refused = client.run(Transaction.near("n").get("n").require("n", ">", 0))
        assert refused == Outcome(False, (), "guard", 2) and not refused
        late = payment()
        assert client.outcome(late.id) == client.run(late) == Outcome(False, (), "fenced", 0)


def test_a_lost_reply_is_fetched_from_the_next_node(cluster):
    with Proxy(cluster.ports[0], "TXN") as proxy:
        client = Client([f"127.0.0.1:{proxy.port}", cluster.hosts[1]])
        assert client.run(Transaction.near("once").add("once", 1).get("once")).values == (b"1",)
        assert proxy.copies == 1 and b"committed" in proxy.dropped


def test_being_locked_out_after_a_lost_reply_is_not_taken_for_a_refusal(cluster):
    class Revoking(Proxy):
        def finish_request(self, client, address):
            if not self.copies:
                return super().finish_request(client, address)
            client.recv(65536)
            client.sendall(b"-NOAUTH Authentication required.\r\n")

    with Revoking(cluster.ports[0], "TXN") as proxy:
        client = Client([f"127.0.0.1:{proxy.port}"], patience=PATIENCE)
        with pytest.raises(Unsettled, match="Authentication"):
            client.run(Transaction.near("revoked").add("revoked", 1))
        assert cluster.redis.get("revoked") == "1"
        with pytest.raises(redis.AuthenticationError):
            client.run(payment())


def test_each_payment_happens_once_though_the_node_in_use_is_killed(own_cluster):
    client, paid, done = Client(own_cluster.hosts, patience=PATIENCE), [], threading.Event()

    def pay():
        while not done.is_set():
            paid.append(client.run(payment()))

    def await_payments():
        goal = len(paid) + 100
        eventually(lambda: len(paid) >= goal)

    with ThreadPoolExecutor(8) as pool:
        payers = [pool.submit(pay) for _ in range(8)]
        try:
            await_payments()
            own_cluster.kill(0)
            await_payments()
        finally:
            done.set()
    assert all(payer.result() is None for payer in payers) and all(paid)
    assert list(map(int, client.insist("MGET", "coins:{ann}", "coins:{bob}"))) == [-len(paid), len(paid)]


def test_without_a_majority_it_gives_up_and_can_carry_on_later(own_cluster):
    own_cluster.kill(1)
    own_cluster.kill(2)
    pending = payment().get("coins:{bob}")
    with pytest.raises(Unsettled):
        Client(own_cluster.hosts[:1], patience=0.1).run(pending)
    own_cluster.start(own_cluster.commands[1], stderr=subprocess.DEVNULL)
    assert Client(own_cluster.hosts, patience=PATIENCE).run(pending).values == (b"1",)


def test_the_example_shop(cluster):
    shop = [sys.executable, f"{BUILT}/python/examples/shop.py", *cluster.hosts]
    assert subprocess.check_output(shop, text=True, timeout=PATIENCE).splitlines() == [
        "50 players hold 5000 coins",
        "Ann buys Bob's sword: done",
        "Ann buys it again: no, guard at clause 4",
        "48 players race for Bob's listed shield: 1 wins",
        "48 players race for 5 crowns: serial numbers [1, 2, 3, 4, 5]",
        "the players and the treasury hold 5000 coins",
    ]


def test_more_callers_than_a_default_pool_holds_each_get_a_connection(cluster):
    pool = Client(cluster.hosts).redis.connection_pool
    connections = [pool.get_connection() for _ in range(150)]
    pool.disconnect()
    assert len(set(connections)) == 150


def test_no_thread_can_leave_a_snapshot_on_a_pooled_connection(cluster):
    client = Client(cluster.hosts, decode_responses=True)
    for send in (client.insist, client.redis.execute_command, client.redis.pipeline(transaction=False).execute_command):
        for command in (["SNAPSHOT", "BEGIN"], [b"snapshot", b"begin"], ["SNAPSHOT BEGIN"]):
            with pytest.raises(ValueError, match="connection of its own"):
                send(*command)
    with pytest.raises(ValueError, match="connection of its own"):
        client.insist("MULTI")
    # A watch on a missing key would break if its leader moved.
    cluster.redis.set("pooled", 0)
    with client.redis.pipeline() as block:
        block.watch("pooled")
        block.multi()
        assert block.incr("pooled").execute() == [1]
    cluster.redis.incr("pooled")
    assert client.insist("GET", "pooled") == "2"


def test_no_pipeline_can_leave_a_block_open_on_a_pooled_connection(cluster):
    client = Client(cluster.hosts, decode_responses=True)
    client.insist("SET", "unqueued", "1")
    client.redis.pipeline(transaction=False).execute_command("MULTI").execute()
    assert client.insist("GET", "unqueued") == "1"
    with client.redis.pipeline() as abandoned:
        abandoned.watch("unqueued")
        abandoned.execute_command("MULTI")
    assert client.insist("GET", "unqueued") == "1"
    with pytest.raises(ValueError, match="connection of its own"):
        client.redis.pipeline().pipeline_execute_command("SNAPSHOT", "BEGIN")


def test_a_watched_block_whose_reply_is_lost_is_not_taken_for_a_conflict(cluster):
    def pay(block):
        block.multi()
        block.incrby("watched", 30)

    with Proxy(cluster.ports[0], "EXEC") as proxy:
        with pytest.raises(redis.ConnectionError):
            Client([f"127.0.0.1:{proxy.port}"]).redis.transaction(pay, "watched")
        assert proxy.copies == 1 and cluster.redis.get("watched") == "30"
    with Client(cluster.hosts).redis.pipeline() as block, pytest.raises(redis.WatchError):
        block.watch("watched")
        cluster.redis.incr("watched")
        pay(block)
        block.execute()


def test_a_block_does_not_commit_without_its_watch_after_a_read_that_timed_out(own_cluster):
    client = Client(own_cluster.hosts, patience=PATIENCE)
    assert client.run(Transaction.near("wallet").set("wallet", 100))
    with client.redis.pipeline() as block:
        block.watch("wallet")
        coins = int(block.get("wallet"))
        try:
            own_cluster.freeze(0)
            with pytest.raises(redis.TimeoutError):
                block.get("price")
        finally:
            os.kill(own_cluster.pids[0], signal.SIGCONT)
        assert client.run(Transaction.near("wallet").add("wallet", -50))
        eventually(own_cluster.is_healthy)
        with suppress(redis.RedisError):
            block.get("price")
            block.multi()
            block.set("wallet", coins - 30).execute()
    assert client.insist("GET", "wallet") == b"50"


def test_nor_after_a_value_that_could_not_be_decoded(cluster):
    cluster.redis.mset({"purse": 100, "portrait": b"\xff"})
    with Client(cluster.hosts, decode_responses=True).redis.pipeline() as block:
        block.watch("purse")
        coins = int(block.get("purse"))
        with pytest.raises(UnicodeDecodeError):
            block.get("portrait")
        cluster.redis.decrby("purse", 50)
        with suppress(redis.RedisError):
            block.multi()
            block.set("purse", coins - 30).execute()
        assert cluster.redis.get("purse") == "50"
        # The pipeline is fit for another try.
        block.watch("purse")
        block.multi()
        assert block.set("purse", 20).execute() == [True]


def test_nor_after_a_read_whose_connection_was_cut(cluster):
    def pay(block):
        coins = int(block.get("pouch"))
        with suppress(redis.RedisError):
            block.strlen("motto")
        cluster.redis.decrby("pouch", 50)
        block.multi()
        block.set("pouch", coins - 30)

    cluster.redis.set("pouch", 100)
    with Proxy(cluster.ports[0], "STRLEN") as proxy, suppress(redis.ConnectionError):
        Client([f"127.0.0.1:{proxy.port}"]).redis.transaction(pay, "pouch")
    assert cluster.redis.get("pouch") == "50"


def test_a_later_watch_does_not_send_what_was_queued_once_the_first_was_lost(cluster):
    def pay(block):
        coins = int(block.get("satchel"))
        with suppress(redis.RedisError):
            block.strlen("motto")
        cluster.redis.decrby("satchel", 50)
        for command in (["MULTI"], ["SET", "satchel", coins - 30], ["EXEC"]):
            block.execute_command(*command)
        block.watch("other satchel")

    cluster.redis.set("satchel", 100)
    with Proxy(cluster.ports[0], "STRLEN") as proxy, suppress(redis.RedisError):
        Client([f"127.0.0.1:{proxy.port}"]).redis.transaction(pay, "satchel")
    assert cluster.redis.get("satchel") == "50"


def test_a_block_begins_again_if_its_caller_lets_the_error_of_such_a_read_pass(cluster):
    def pay(block):
        block.strlen("motto")
        block.multi()
        block.incr("begun again")

    cluster.redis.set("begun again", 0)
    with Proxy(cluster.ports[0], "STRLEN") as proxy:
        assert Client([f"127.0.0.1:{proxy.port}"]).redis.transaction(pay, "begun again") == [1]
        assert proxy.copies == 2


@pytest.mark.parametrize("reads_again", [False, True])
@pytest.mark.parametrize("is_nested", [False, True])
def test_a_block_does_not_commit_without_its_watch_after_its_client_was_closed(cluster, reads_again, is_nested):
    client = Client(cluster.hosts)
    cluster.redis.set("till", 100)
    with (client.redis.pipeline() if is_nested else client.redis).pipeline() as block:
        block.watch("till")
        coins = int(block.get("till"))
        # Another thread would do this, as the program shuts down.
        client.close()
        cluster.redis.decrby("till", 50)
        with suppress(redis.RedisError):
            if reads_again:
                block.get("price")
            block.multi()
            block.set("till", coins - 30).execute()
    assert client.insist("GET", "till") == b"50"


def test_a_block_that_is_spelled_out_runs_once_and_only_with_its_watch(cluster):
    def pay(block):
        for command in (["MULTI"], ["INCRBY", "spelled", 30], ["EXEC"]):
            block.execute_command(*command)

    with Proxy(cluster.ports[0], "EXEC") as proxy, suppress(redis.ConnectionError):
        Client([f"127.0.0.1:{proxy.port}"]).redis.transaction(pay, "spelled")
    assert cluster.redis.get("spelled") == "30"

    cluster.redis.set("portrait", b"\xff")
    with Client(cluster.hosts, decode_responses=True).redis.pipeline() as block:
        block.watch("spelled")
        with pytest.raises(UnicodeDecodeError):
            block.get("portrait")
        cluster.redis.set("spelled", 0)
        with suppress(redis.RedisError):
            pay(block)
    assert cluster.redis.get("spelled") == "0"


@pytest.mark.parametrize("ending, shown", [("EXEC", b"\xff"), ("exec", b"text")], ids=["undecodable", "lower case"])
def test_a_read_that_fails_after_such_a_block_does_not_run_it_again(cluster, ending, shown):
    def pay(block):
        # A second run reads nothing that could fail, so that it is the last.
        is_first = cluster.redis.get("tab") == "0"
        with suppress(UnicodeDecodeError):
            for command in (["MULTI"], ["INCRBY", "tab", 30], ["GET", "badge"], [ending]):
                block.execute_command(*command)
        if is_first:
            block.strlen("motto")

    cluster.redis.mset({"tab": 0, "badge": shown})
    with Proxy(cluster.ports[0], "STRLEN") as proxy, suppress(redis.ConnectionError):
        Client([f"127.0.0.1:{proxy.port}"], decode_responses=True).redis.transaction(pay, "tab")
    assert cluster.redis.get("tab") == "30"


def test_a_pipeline_that_ends_slowly_does_not_disarm_the_next_user_of_its_connection(cluster, monkeypatch):
    client = Client(cluster.hosts)
    pool, released, resumed = client.redis.connection_pool, threading.Event(), threading.Event()
    release = pool.release

    def release_and_stand_still(connection):
        release(connection)
        released.set()
        resumed.wait(PATIENCE)

    class Scheduler:
        def switch_threads(self, _):
            resumed.set()
            ending.join()

    cluster.redis.set("safe", 100)
    earlier, scheduler = client.redis.pipeline(), Scheduler()
    earlier.watch("other safe")
    earlier.connection.register_connect_callback(scheduler.switch_threads)
    ending = threading.Thread(target=earlier.reset)
    monkeypatch.setattr(pool, "release", release_and_stand_still)
    ending.start()
    assert released.wait(PATIENCE)
    with client.redis.pipeline() as block, suppress(redis.ConnectionError):
        block.watch("safe")
        coins = int(block.get("safe"))
        client.close()
        cluster.redis.decrby("safe", 50)
        block.multi()
        block.set("safe", coins - 30).execute()
    assert cluster.redis.get("safe") == "50"


def test_a_watch_that_fails_dooms_no_other_block_on_a_pooled_connection(own_cluster):
    client = Client(own_cluster.hosts[:1], patience=PATIENCE)
    own_cluster.kill(1)
    own_cluster.kill(2)
    with client.redis.pipeline() as refused, pytest.raises(redis.ResponseError, match="UNAVAILABLE|OVERLOADED"):
        refused.watch("other")
    own_cluster.restart(1)
    assert client.run(Transaction.near("paid").add("paid", 0))
    with client.redis.pipeline() as block, suppress(redis.WatchError, redis.ResponseError):
        block.execute_command("TXID", "{paid}1").incr("paid").execute()
    assert client.outcome("{paid}1").reason != "watch"


def test_the_example_shop_welcomes_and_stocks_once_although_a_try_is_fenced(cluster):
    class Fencing(Client):
        def run(self, transaction):
            self.insist("OUTCOME", transaction.id)
            return super().run(transaction)

    example = runpy.run_path(f"{BUILT}/python/examples/shop.py")["Shop"]
    fenced, shop = example(Fencing(cluster.hosts), "fenced"), example(Client(cluster.hosts), "fenced")
    assert fenced.welcome("ann", 100, []).reason == fenced.open_drop("crown", 1).reason == "fenced"
    assert shop.welcome("ann", 100, []).committed and shop.open_drop("crown", 1).committed
    assert shop.welcome("bob", 100, []).committed and shop.claim_drop("bob", "crown", 25).committed
    assert shop.welcome("ann", 100, []).reason == shop.open_drop("crown", 1).reason == "guard"
    assert not shop.claim_drop("ann", "crown", 25).committed
    assert shop.coins(["ann", "bob"]) == 200


@pytest.mark.parametrize("price", [-1000, 0, 1.5, "7"])
def test_the_example_shop_takes_only_a_positive_whole_price(cluster, price):
    shop = runpy.run_path(f"{BUILT}/python/examples/shop.py")["Shop"](Client(cluster.hosts), f"priced{price}")
    shop.welcome("mal", 100, []), shop.welcome("bob", 100, ["stick"]), shop.open_drop("crown", 1)
    for action in (
        lambda: shop.put_up("bob", "stick", price),
        lambda: shop.buy_listing("mal", "bob", "stick", price),
        lambda: shop.trade("mal", "bob", "stick", price),
        lambda: shop.claim_drop("mal", "crown", price),
    ):
        with pytest.raises(ValueError, match="price"):
            action()


def test_a_command_with_several_replies_is_refused(cluster):
    for name in ("UNSUBSCRIBE", "punsubscribe", "SUNSUBSCRIBE"):
        with pytest.raises(ValueError, match="of its own"):
            Client(cluster.hosts, protocol=2).insist(name, "a", "b")


def test_a_value_that_cannot_be_decoded_does_not_hide_a_commit(cluster):
    packed = Transaction.near("packed").set("packed", b"\xc8").get("packed").set("packed", "é").get("packed")
    with Client(cluster.hosts, decode_responses=True) as client:
        assert client.run(packed) == client.outcome(packed.id) == Outcome(True, (b"\xc8", "é"))


@pytest.mark.parametrize("protocol", [2, 3])
def test_an_error_among_the_values_does_not_hide_a_commit(cluster, protocol):
    entry = Transaction(f"door-{protocol}", (("EVAL", "return {redis.error_reply('NOAUTH not a member')}", 0, 0),))
    with Client(cluster.hosts, protocol=protocol) as client:
        assert str(client.run(entry).values[0][0]) == "NOAUTH not a member"


def test_a_missing_script_is_no_refusal_once_a_copy_has_gone_out(cluster):
    with Proxy(cluster.ports[0], "TXN") as proxy, pytest.raises(Unsettled, match="script"):
        Client([f"127.0.0.1:{proxy.port}"]).insist("TXN", "no-script", "EVALSHA", "0" * 40, 0, 0)


def test_a_long_wait_for_the_feed_is_not_taken_for_a_frozen_node(own_cluster):
    with Client(own_cluster.hosts) as client:
        client.insist("HISTORY", "ENABLE", 3600)
        assert client.insist("CHANGES", "NOW", "BLOCK", 0)[1] == []


def test_sets_sorted_sets_lists_lifetimes_scripts_and_notes_have_their_clauses(cluster):
    script = "return redis.call('LPOP', KEYS[1]) .. ARGV[1] .. redis.call('PEXPIRETIME', KEYS[2])"
    every = Transaction.near("py:s").sadd("py:s", "a").sadd("py:s", "b").srem("py:s", "b")
    every = every.require_member("py:s", "a", "exists").require_member("py:s", "b", "absent")
    every = every.zadd("py:z", 1.5, "a").zincrby("py:z", 2, "a").zadd("py:z", float("-inf"), "b").zrem("py:z", "b")
    every = every.require_score("py:z", "a", ">", 3.25).require_score("py:z", "b", "absent").zscore("py:z", "a")
    every = every.rpush("py:l", "x").rpush("py:l", "y").note("why")
    every = every.expire("py:z", 99).pexpire("py:z", 99_000).persist("py:z").eval(script, ["py:l", "py:z"], [1])
    every = every.expireat("py:s", 9 * 10**9).pexpireat("py:s", 9 * 10**12 + 1)
    with Client(cluster.hosts, decode_responses=True) as client:
        every = every.evalsha(cluster.redis.script_load(script), ["py:l", "py:s"], [2])
        assert client.run(every) == Outcome(True, ("3.5", "x1-1", "y29000000000001"))
    with pytest.raises(TypeError, match="not one string"):
        every.eval(script, "py:l")


@pytest.mark.parametrize("options", [{}, {"single_connection_client": True}], ids=["pooled", "single"])
@pytest.mark.parametrize("is_pipelined", [False, True])
def test_a_call_that_is_interrupted_before_its_read_leaves_its_reply_to_nobody(cluster, monkeypatch, options, is_pipelined):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    with Client(cluster.hosts[:1], **options) as client:
        client.insist("PING")
        caller = client.redis.pipeline(transaction=False) if is_pipelined else client.redis
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(redis.Redis, "parse_response", interrupt)
            # Its reply comes too late for the pool to notice it.
            caller.blpop(["nothing"], 0.5).execute()
        assert client.insist("ECHO", "mine") == b"mine"
