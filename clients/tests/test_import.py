"""`tallyport import`, from real Redis servers. These tests compare the two sides for themselves."""

import itertools
import os
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
import redis

from rig import BINARY, PATIENCE, Cluster, Proxy, claim_ports, eventually, start_redis

MIB = 1 << 20
LATER = 4_000_000_000_123


class Move:
    """A cluster, and an empty Redis beside it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.source = start_redis(cluster, cluster.spare_port)
        self.url = f"redis://127.0.0.1:{cluster.spare_port}"
        self.host = cluster.hosts[0]
        self.target = cluster.enter_context(redis.Redis("127.0.0.1", cluster.ports[-1], protocol=2))

    def start(self, *options):
        command = [BINARY, "import", "--host", self.host, "--from", self.url, *options]
        process = self.cluster.start(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.cluster.callback(process.kill)
        return process

    def follow(self, *options):
        process = self.start("--follow", *options)
        assert any(print(line) or line.startswith("following") for line in process.stdout)
        return process

    def run(self, *options, code=0):
        return ended(self.start(*options), code)

    def assert_equal(self):
        assert contents(self.target) == contents(self.source)


@pytest.fixture
def move(own_cluster):
    return Move(own_cluster)


def ended(process, code=0):
    process.wait(PATIENCE)
    output = process.stdout.read()
    assert process.returncode == code, output
    return output


def patiently(read):
    def attempt():
        try:
            return [read()]
        except redis.ResponseError as error:
            assert any(word in str(error) for word in ("UNAVAILABLE", "OVERLOADED", "UNKNOWN"))

    return eventually(attempt)[0]


def contents(client):
    readers = {
        b"string": client.get,
        b"hash": client.hgetall,
        b"set": client.smembers,
        b"zset": lambda key: client.zrange(key, 0, -1, withscores=True),
        b"list": lambda key: client.lrange(key, 0, -1),
    }
    keys = patiently(lambda: list(client.scan_iter(count=1000)))
    return {key: patiently(lambda key=key: (readers[client.type(key)](key), client.pexpiretime(key))) for key in keys}


def write(client, key, kind, names):
    match kind:
        case 0:
            client.set(key, names[0])
        case 1:
            client.hset(key, mapping={name: names[0] for name in names})
        case 2:
            client.sadd(key, *names)
        case 3:
            client.zadd(key, {name: number / 7 for number, name in enumerate(names)})
        case 4:
            client.rpush(key, *names)


def fill(client, small=500, large=6000):
    for number in range(small):
        write(client, f"small:{number}", number % 5, [str(number + it) for it in range(1 + number % 9)])
        if number % 3 == 0:
            client.pexpireat(f"small:{number}", LATER + number)
    for kind in range(1, 5):
        write(client, f"large:{kind}", kind, [f"{it:030}" for it in range(large)])
        if kind % 2:
            client.pexpireat(f"large:{kind}", LATER)


@contextmanager
def writer(client):
    """Changes keys in every way, and their types too. Gives a function that waits for some more changes."""
    dice, stop, done = random.Random(1), threading.Event(), []

    def run():
        while not stop.wait(0.001):
            is_large, kind = dice.random() < 0.2, dice.randrange(5)
            key = f"large:{kind}" if is_large else f"small:{dice.randrange(700)}"
            step = client.pipeline(transaction=False)
            match dice.randrange(4 if is_large else 6):
                case 0:
                    write(step, key, kind, [f"{dice.randrange(9000):030}" for _ in range(3)])
                case 1:
                    step.spop(key).zpopmin(key).lpop(key).hdel(key, f"{dice.randrange(6000):030}")
                case 2:
                    step.pexpireat(key, LATER + len(done))
                case 3:
                    step.persist(key)
                case 4:
                    step.delete(key)
                case 5:
                    step.rename(key, f"small:{dice.randrange(700)}")
            done.append(step.execute(raise_on_error=False))

    def wait():
        enough = len(done) + 500
        eventually(lambda: len(done) > enough or running.done())

    with ThreadPoolExecutor() as pool:
        running = pool.submit(run)
        try:
            yield wait
        finally:
            stop.set()
        running.result()


def test_every_type_is_copied_with_its_expiry_and_redis_is_not_written(move):
    source = move.source
    fill(source)
    source.mset({b"": b"", b"\xff\x00\r\n{": bytes(range(256)), "k" * 4096: "v" * MIB})
    source.zadd("scores", {"a": "inf", "b": "-inf", "c": "-0", "d": 0.1, "e": 5e-324, "f": 1.7976931348623157e308, "": 2**53})
    source.sadd("n" * 4096, *range(3000))
    source.hset("fat", mapping={str(it): "v" * MIB for it in range(10)})
    source.rpush("uneven", *[""] * 30_000, *["v" * MIB] * 10)
    source.set("last", 1, pxat=2**63 - 1)
    changes = source.info()["rdb_changes_since_last_save"]
    for _ in range(2):
        assert f"copied and verified {source.dbsize()} keys" in move.run()
    move.assert_equal()
    assert source.info()["rdb_changes_since_last_save"] == changes


def test_whatever_cannot_be_copied_is_named_and_the_rest_is_copied(move):
    source = move.source
    source.set("fine", 1)
    source.xadd("events\n\x1b", {"a": 1})
    source.set("long string", "v" * (MIB + 1))
    source.set("k" * 4097, 1)
    source.sadd("long member", "m" * 4097)
    source.rpush("long element", *["e" * 50] * 9000, "v" * (MIB + 1))
    source.function_load("#!lua name=game\nredis.register_function('one', function() return 1 end)")
    source.set("elsewhere", 2)
    source.move("elsewhere", 3)
    named = [line for line in move.run(code=3).splitlines() if line.startswith("not copied: ")]
    expected = [r'"events\n\u{1b}": its type is stream', "long string", "its name has 4097", "long member", "long element", "functions", "database 3"]
    assert [sum(words in line for line in named) for words in expected] == [1] * len(named)
    assert contents(move.target) == {b"fine": (b"1", -1)}

    source.function_flush()
    move.url += "/3"
    move.run()
    assert contents(move.target) == {b"fine": (b"1", -1), b"elsewhere": (b"2", -1)}


def test_the_clusters_own_keys_are_overwritten_or_deleted_only_when_asked(move):
    fill(move.source, small=10)
    move.run()
    target, member = move.target, f"{5000:030}"
    patiently(lambda: target.set("own", 1))
    for key, change in [
        ("small:0", ["SET", "other", "KEEPTTL"]),
        ("small:1", ["SET", "another type"]),
        ("small:3", ["PEXPIREAT", LATER]),
        ("large:1", ["HSET", member, "other"]),
        ("large:1", ["PERSIST"]),
        ("large:2", ["SADD", "extra"]),
        ("large:2", ["SREM", member]),
        ("large:3", ["ZADD", 0.5, member]),
        ("large:4", ["LSET", 5000, "other"]),
        ("large:4", ["RPUSH", "extra"]),
    ]:
        patiently(lambda key=key, change=change: target.execute_command(change[0], key, *change[1:]))
        before = contents(target)
        assert f'1 key ("{key}"); give --replace' in move.run("--delete", code=1)
        assert contents(target) == before
        assert "kept 1 key" in move.run("--replace")
    assert "deleted 1 key" in move.run("--delete")
    move.assert_equal()


def test_following_loses_no_change_though_its_node_is_killed(move):
    fill(move.source)
    with writer(move.source) as more_changes:
        process = move.follow()
        more_changes()
        move.cluster.kill(0)
        more_changes()
        move.source.set("marker", 1)
        eventually(lambda: patiently(lambda: move.target.get("marker")))
    move.source.set("last write", 1)
    process.send_signal(signal.SIGINT)
    ended(process)
    move.assert_equal()


def test_keys_that_are_written_only_once_all_arrive_and_their_writer_is_noticed(move):
    stop = threading.Event()

    def write_new_keys():
        for number in itertools.count():
            move.source.set(number, 1)
            if stop.wait(0.0001):
                return

    with ThreadPoolExecutor() as pool:
        pool.submit(write_new_keys)
        try:
            eventually(move.source.dbsize)
            eventually(lambda: "still being written" in move.start().stdout.read())
            process, enough = move.follow(), move.source.dbsize() + 10_000
            eventually(lambda: move.source.dbsize() > enough)
        finally:
            stop.set()
    process.terminate()
    ended(process)
    assert patiently(move.target.dbsize) == move.source.dbsize()


def test_keys_that_expire_throughout_are_not_taken_for_writes_or_differences(move):
    move.source.eval("for n = 1, 10000 do redis.call('SET', n, 1, 'PX', n * 2) end", 0)
    move.run()
    assert patiently(lambda: move.target.get(1)) is None


def test_a_write_whose_reply_is_lost_pushes_nothing_twice(move):
    move.source.rpush("queue", *[f"{it:030}" for it in range(9000)])
    with Proxy(move.cluster.ports[0], "RPUSH") as proxy:
        move.host = f"127.0.0.1:{proxy.port}"
        move.run()
        assert proxy.copies
    move.assert_equal()


def test_following_stops_and_keeps_the_copy_if_changes_may_have_been_missed(move):
    source = move.source
    for mishap, complaint in [
        (source.flushall, "was flushed"),
        (lambda: source.swapdb(0, 1), "SWAPDB"),
        (lambda: source.client_kill_filter(_type="normal", skipme=True), "lost track"),
    ]:
        source.set("kept", 1)
        process = move.follow()
        mishap()
        assert complaint in ended(process, code=1)
        assert contents(move.target) == {b"kept": (b"1", -1)}

    process = move.follow("--delete")
    source.flushall()
    source.mset({"new": 1, "grown": 1})
    eventually(lambda: patiently(lambda: move.target.get("grown")))
    source.append("grown", "v" * MIB)
    process.terminate()
    assert 'not copied: "grown"' in ended(process, code=3)
    assert contents(move.target) == {b"new": (b"1", -1)}


def test_only_keys_that_the_chosen_database_has_had_are_deleted(move):
    source, target = move.source, move.target
    other = move.cluster.enter_context(redis.Redis("127.0.0.1", move.cluster.spare_port, db=1, protocol=2))
    source.mset({"sold": 1, "renewed": 1})
    patiently(lambda: target.hset("own", "a", 1))
    move.url += "/0"
    process = move.follow("--replace")
    source.delete("sold", "renewed")
    for marker in "first", "second":
        source.set(marker, 1)
        eventually(lambda marker=marker: patiently(lambda: target.get(marker)))
    patiently(lambda: target.mset({"later": 1, "renewed": 2}))
    other.mset({"own": 3, "later": 3, "renewed": 3})
    process.terminate()
    ended(process)
    assert set(contents(target)) == {b"own", b"later", b"renewed", b"first", b"second"}


def test_a_swap_within_a_round_reaches_no_key_of_the_copy(move):
    source, names = move.source, [f"key:{it}" for it in range(20_000)]
    for value in "wrong", "right":
        source.swapdb(0, 1)
        source.mset(dict.fromkeys(names, value))
    process = move.start("--follow", "--jobs", "1")
    eventually(lambda: "cmdstat_get" in source.info("commandstats"))
    source.swapdb(0, 1)
    assert "SWAPDB" in ended(process, code=1)
    assert b"wrong" not in patiently(lambda: move.target.mget(names))


@pytest.mark.parametrize("mishap", [["SWAPDB 0 1", "CONFIG RESETSTAT"], ["REPLICAOF 127.0.0.1 {port}", "REPLICAOF NO ONE"]])
def test_a_mishap_is_noticed_though_it_is_over_at_once(move, mishap):
    process, steps = move.follow(), move.source.pipeline(transaction=False)
    for line in mishap:
        steps.execute_command(*line.format(port=move.cluster.spare_port).split())
    steps.execute()
    process.terminate()
    assert "lost track" in ended(process, code=1)


def test_a_master_is_trusted_only_once_its_replica_has_shown_that_it_follows(move):
    source, port = move.source, move.cluster.spare_port
    source.config_set("repl-diskless-sync-delay", 0)
    source.config_set("repl-ping-replica-period", 1)
    source.set("wallet", 1)
    replica = start_redis(move.cluster, port + 1, "--replicaof", "127.0.0.1", port)
    eventually(lambda: replica.get("wallet"))
    move.run()
    move.assert_equal()

    # The master goes on listing a replica that is silent, as it does one that is cut off and promoted.
    process, pid = move.follow(), replica.info()["process_id"]
    os.kill(pid, signal.SIGSTOP)
    try:
        process.terminate()
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(3)
    finally:
        os.kill(pid, signal.SIGKILL)
    assert "may have failed over" in ended(process, code=1)


def test_a_redis_cluster_is_followed_until_its_slots_move(move):
    first = claim_ports(move.cluster)
    ports = range(first, first + 3)
    options = "--cluster-enabled", "yes", "--cluster-config-file"
    nodes = [start_redis(move.cluster, port, *options, f"{port}.conf", "--cluster-port", port + 5) for port in ports]
    subprocess.run(["redis-cli", "--cluster", "create", *(f"127.0.0.1:{port}" for port in ports), "--cluster-yes"], check=True)
    eventually(lambda: all(node.cluster("info")["cluster_state"] == "ok" for node in nodes))
    move.source, move.url = move.cluster.enter_context(redis.RedisCluster("127.0.0.1", first, protocol=2)), f"redis://127.0.0.1:{first}"
    fill(move.source, small=100)
    process = move.follow()
    fill(move.source, small=200)
    move.source.delete(*(f"small:{it}" for it in range(20)))
    process.terminate()
    ended(process)
    move.assert_equal()

    process = move.follow()
    nodes[1].execute_command("CLUSTER", "SETSLOT", 8000, "MIGRATING", nodes[2].execute_command("CLUSTER", "MYID"))
    assert "slots are moving" in ended(process, code=1)


def test_both_sides_may_need_tls_and_a_password():
    with Cluster(secure=True, nodes=1) as cluster:
        move, certs, port = Move(cluster), Path(cluster.dir, "certs"), cluster.spare_port + 1
        node, authority = next(certs.glob("nodes/*")), certs / "ca.crt"
        tls = "--port", 0, "--tls-port", port, "--tls-cert-file", node / "node.crt", "--tls-key-file", node / "node.key"
        start_redis(cluster, port, *tls, "--tls-auth-clients", "no", "--requirepass", "owner")
        secure = {"ssl": True, "ssl_ca_certs": authority, "protocol": 2}
        move.source = cluster.enter_context(redis.Redis("127.0.0.1", port, password="owner", **secure))
        password = (certs / "admin.password").read_text().strip()
        move.target = cluster.enter_context(redis.Redis("127.0.0.1", cluster.ports[0], username="admin", password=password, **secure))
        fill(move.source, small=10)
        guide = (Path(__file__).parents[2] / "docs/operate/import.md").read_text()
        move.source.execute_command(*next(line for line in guide.splitlines() if "ACL SETUSER" in line).split())
        (certs / "redis.password").write_text("\ufeffPASSWORD\r\n")

        login = "--tls-ca", authority, "--password-file", certs / "admin.password", "--from-tls-ca", authority
        for move.url in f"rediss://importer:hunter2@127.0.0.1:{port}", f"importer:hunter2@127.0.0.1:{port}":
            complaint = move.run(*login, code=1)
            assert "--from" in complaint and "hunter2" not in complaint
        move.url = f"rediss://importer@127.0.0.1:{port}"
        move.run(*login, "--from-password-file", certs / "redis.password")
        move.assert_equal()
