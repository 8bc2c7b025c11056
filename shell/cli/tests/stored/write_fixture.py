#!/usr/bin/env python3
"""Has a release write a small cluster, and packs its files with the answers that it gave.

    write_fixture.py BINARY NAME.tar.xz

The archive holds:

    killed/node1..3    the directories as SIGKILL left them, in the middle of transactions
    stopped/node1..3   the same after those were sent again, and the nodes were stopped with SIGTERM
    backups/once       a backup
    backups/encrypted  another of the same data, with its key in backups/key
    backups/followed   a continuous backup, which has a base
    standby            a stopped standby of one node, which has followed part of that
    answers.json       commands, each with the release's reply; one character stands for one byte

A fixture is written once, by the release that it is named after, and is never written again.
The kill comes at a random moment, so `a_killed_fixture_has_unapplied_entries_and_open_intents` and the
tests of `upgrades/newest.rs` must pass before a new one is kept. Earlier fixtures were written by earlier forms of this script, and hold less.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import redis

Reply = None | int | str | dict[str, str] | list["Reply"]
# Commands that are sent together, of which only the last one's reply counts.
Request = list[list[str]]
Exchange = tuple[Request, Reply]

HOSTS = ["127.77.0.1", "127.77.0.2", "127.77.0.3"]
PORT, PEER_PORT = 21990, 21991
STANDBY = f"{HOSTS[0]}:{PORT + 2}"
CENTURY = 100 * 365 * 86400
YEAR_2100 = "4102444800000"
WALLETS = [f"wallet:{number}" for number in range(12)]
SENDERS = 54
CROWD = 27
# Scripts are given as single words, since requests are split at spaces.
COUNT = "return{redis.call('INCRBY',KEYS[1],ARGV[1]),'text',{1,2}}"
MOVE = "redis.call('TIME')redis.call('HSET',KEYS[2],'n',redis.call('INCR',KEYS[1]))return(1)"
LEND = "redis.call('INCR',KEYS[1])redis.call('HINCRBY',KEYS[2],'n',1)return(1)"
LOADED = "return(ARGV[1])"
EVERY_BYTE = "".join(map(chr, range(256)))


def request(text: str) -> Request:
    return [command.split() for command in text.split(";")]


def plain(reply: object) -> Reply:
    if isinstance(reply, bytes):
        return reply.decode("latin-1")
    if isinstance(reply, list):
        return [plain(item) for item in reply]
    assert reply is None or isinstance(reply, int)
    return reply


class Client:
    def __init__(self, root: Path, host: str) -> None:
        connection: Any = redis.SSLConnection(
            host=host,
            port=PORT,
            ssl_ca_certs=str(root / "certs/ca.crt"),
            username="admin",
            password=(root / "certs/admin.password").read_text().strip(),
            protocol=2,
            socket_timeout=10,
        )
        connection.connect()
        self.connection = connection

    def send(self, commands: Request) -> Reply:
        reply: Reply = None
        for command in commands:
            self.connection.send_command(*(word.encode("latin-1") for word in command))
            try:
                reply = plain(self.connection.read_response())
            except redis.ResponseError as error:
                reply = {"error": getattr(error, "status_code", None) or str(error).split()[0]}
        return reply

    def ask(self, commands: Request | str) -> Exchange:
        commands = request(commands) if isinstance(commands, str) else commands
        for _ in range(200):
            reply = self.send(commands)
            if reply not in ({"error": "UNAVAILABLE"}, {"error": "OVERLOADED"}):
                assert reply not in ({"error": "ERR"}, {"error": "UNKNOWN"}), (commands, reply)
                return commands, reply
            time.sleep(0.1)
        raise TimeoutError(commands)

    def strings(self, commands: str) -> list[str]:
        _, reply = self.ask(commands)
        assert isinstance(reply, list)
        return [str(item) for item in reply]

    def read_everything(self, ids: list[str]) -> list[Exchange]:
        keys = sorted(self.strings("KEYS *"))
        reads = [request("DBSIZE")] + [[["PEEK", id_]] for id_ in ids]
        for key in keys:
            _, kind = self.ask([["TYPE", key]])
            read = {
                "string": ["GET", key],
                "hash": ["HGETALL", key],
                "set": ["SMEMBERS", key],
                "zset": ["ZRANGE", key, "0", "-1", "WITHSCORES"],
                "list": ["LRANGE", key, "0", "-1"],
            }[str(kind)]
            reads += [[["TYPE", key]], [read], [["PEXPIRETIME", key]]]
        reads += [request("ZRANK cold:big-board m700"), request("LINDEX cold:big-queue 200")]
        return [self.ask(read) for read in reads]

    def resend(self, settled: dict[str, Exchange]) -> list[Exchange]:
        """Sends each request again, and then its ID with another body."""
        assert all(self.ask(exchange[0]) == exchange for exchange in settled.values())
        reused = [self.ask(f"TXN {id_} SET another body") for id_ in settled]
        assert all(it in ({"error": "IDREUSED"}, ["aborted", "fenced", 0]) for _, it in reused)
        return [*settled.values(), *reused]


class Cluster:
    def __init__(self, binary: str, root: Path, run_dir: str) -> None:
        self.binary, self.root, self.run_dir = binary, root, run_dir
        self.nodes: list[subprocess.Popen[bytes]] = []
        self.environment = os.environ | {
            "LD_PRELOAD": str(root / "same_machine.so"),
            "TALLYPORT_HOST": f"{HOSTS[0]}:{PORT}",
            "TALLYPORT_TLS_CA": "certs/ca.crt",
            "TALLYPORT_PASSWORD_FILE": "certs/admin.password",
        }

    def spawn(self, arguments: str) -> subprocess.Popen[bytes]:
        command = [self.binary, *arguments.split()]
        return subprocess.Popen(
            command, cwd=self.root, env=self.environment, stdout=subprocess.PIPE
        )

    def run(self, arguments: str) -> str:
        process = self.spawn(arguments)
        output = process.communicate()[0].decode()
        assert process.returncode == 0, arguments
        return output

    def start(self) -> None:
        peers = ",".join(f"{host}:{PEER_PORT}" for host in HOSTS)
        self.nodes = [
            self.spawn(
                f"node --dir node{number} --listen {host}:{PORT} --peer-listen {host}:{PEER_PORT} "
                f"--join {peers} --certs certs/nodes/{host} --run-dir {self.run_dir}/{number} "
                f"--zone zone{number} --threads 1 --memory 256MiB"
            )
            for number, host in enumerate(HOSTS, 1)
        ]
        time.sleep(3)

    def start_standby(self) -> subprocess.Popen[bytes]:
        host = HOSTS[0]
        node = self.spawn(
            f"node --dir standby --listen {STANDBY} --peer-listen {host}:{PEER_PORT + 2} "
            f"--certs certs/nodes/{host} --run-dir {self.run_dir}/standby --threads 1 "
            "--memory 256MiB --prefer-availability"
        )
        time.sleep(3)
        return node

    def stop(self, how: signal.Signals) -> None:
        for node in self.nodes:
            node.send_signal(how)
        for node in self.nodes:
            node.wait()

    def keep(self, name: str) -> None:
        for node in ("node1", "node2", "node3"):
            # The ballast is only spare room, and a node makes it again.
            ignore = shutil.ignore_patterns("BALLAST")
            shutil.copytree(self.root / node, self.root / name / node, ignore=ignore)

    def feed(self) -> list[dict[str, object]]:
        return [json.loads(line) for line in self.run("changes").splitlines()]


def values(tag: str) -> Iterator[Request]:
    """Makes a key of every kind, in each of the ways that one is stored."""
    yield [["SET", f"{tag}:bytes:{EVERY_BYTE}", EVERY_BYTE], ["SET", f"{tag}:empty", ""]]
    yield [["SET", f"{tag}:long", EVERY_BYTE * 400], ["SET", f"{tag}:medium", "m" * 3000]]
    yield request(f"SET {tag}:counter -9223372036854775807; INCRBYFLOAT {tag}:float 1.5")
    yield request(f"HSET {tag}:hash a 1 b two; SADD {tag}:set x y z; HSET {tag}:dropped a 1")
    for name in ("big", "big-dropped"):
        yield [["HSET", f"{tag}:{name}", *(f"f{n // 2}" for n in range(2100))]]
    yield [["HSET", f"{tag}:hash", "long", "h" * 70_000]]
    yield request(f"SET {tag}:lease v PXAT {YEAR_2100}; SET {tag}:lapsed v PX 1")
    yield request(f"HSET {tag}:hash-lease a 1; PEXPIREAT {tag}:hash-lease {YEAR_2100}")
    yield request(f"SADD {tag}:set-lease a; PEXPIREAT {tag}:set-lease {YEAR_2100}")
    yield request(f"ZADD {tag}:board 1 a 2.5 b -inf c +inf d 0 e; RPUSH {tag}:queue a b c d")
    yield request(f"LPUSH {tag}:queue z; ZADD {tag}:board-dropped 1 a; RPUSH {tag}:queue-dropped a")
    scores = (word for n in range(1200) for word in (str(n % 97), f"m{n}"))
    yield [["ZADD", f"{tag}:big-board", *scores], ["RPUSH", f"{tag}:queue", "q" * 70_000]]
    yield [["RPUSH", f"{tag}:big-queue", *map(str, range(400))]]
    yield [["SADD", f"{tag}:big-set", *map(str, range(400))]]
    yield request(f"ZADD {tag}:board-lease 1 a; PEXPIREAT {tag}:board-lease {YEAR_2100}")
    yield request(f"RPUSH {tag}:queue-lease a; PEXPIREAT {tag}:queue-lease {YEAR_2100}")


def timed_id(number: int) -> str:
    """A UUIDv7 from the first minutes of 2026."""
    return f"019b76db-{number:04x}-7cc3-98c4-dc0c0c07398f"


def outcomes(tag: str) -> dict[str, Request]:
    """Has IDs end in every way, and commit with many kinds of reply."""
    timed = f"{{{tag}}}019b76da-a800-7cc3-98c4-dc0c0c07398f"
    transactions = {
        timed: f"ADD wallet:0 -5 ADD wallet:1 5 GET wallet:0 HGET {tag}:hash b GET nothing",
        f"{tag}-guard": "IF wallet:0 GE 1000000 ADD wallet:0 -1000000",
        f"{tag}-overflow": f"ADD {tag}:counter -9",
        f"{tag}-notinteger": f"HADD {tag}:hash b 1",
        f"{tag}-wrongtype": f"ADD {tag}:set 1",
        f"{tag}-toolarge": f"GET {tag}:long",
        timed_id(0xF000 + ord(tag[0])): f"IF wallet:2 LT 0 SET {tag}:never 1",
        f"{tag}-{EVERY_BYTE[161:255]}": f"SET {tag}:noted 1 NOTE a-gift",
        f"{tag}-scores": f"ZIF {tag}:board b GE 2 ZINCRBY {tag}:board 1 b ZSCORE {tag}:board b "
        f"SIF {tag}:set x EXISTS EVAL {COUNT} 1 {tag}:scripted 1 3",
    }
    blocks = {
        f"{tag}-block": f"INCR {tag}:n; APPEND {tag}:text ab; HGETALL {tag}:dropped; TYPE {tag}:n;"
        f"SMEMBERS {tag}:set; MGET {tag}:n nothing; SETBIT {tag}:bits 9 1; SUNION {tag}:set s;"
        f"LCS {tag}:text {tag}:text; HINCRBYFLOAT {tag}:hash f 0.5; EXISTS {tag}:n; PING;"
        f"SPOP {tag}:set; PEXPIRETIME {tag}:lease; HSCAN {tag}:dropped 0; ECHO e",
        f"{tag}-ordered": f"ZRANGE {tag}:board 0 -1 WITHSCORES; ZPOPMIN {tag}:big-board 2;"
        f"ZADD {tag}:board INCR 1 a; ZRANK {tag}:board a WITHSCORE; ZMSCORE {tag}:board a none;"
        f"ZUNION 2 {tag}:board {tag}:board-lease WITHSCORES; LPOP {tag}:big-queue 2;"
        f"LRANGE {tag}:queue 0 2; LPOS {tag}:queue b; LMOVE {tag}:queue {tag}:moved LEFT RIGHT;"
        f"EVAL {COUNT} 1 {tag}:scripted 2; EVAL {MOVE} 2 {tag}:n {tag}:hash",
        f"{tag}-error": f"SET {tag}:never 1; INCR {tag}:hash",
    }
    return (
        {id_: request(f"TXN {id_} {clauses}") for id_, clauses in transactions.items()}
        | {id_: request(f"MULTI; TXID {id_}; {body}; EXEC") for id_, body in blocks.items()}
        | {f"{tag}-fenced": request(f"OUTCOME {tag}-fenced; TXN {tag}-fenced SET {tag}:never 1")}
    )


def shared_clauses(sender: int) -> list[str]:
    """These meet on a few keys, so that strings are delegated, keys are lent and collections get tails."""
    return [
        "SET banner:a lit SET banner:b lit SET banner:c lit",
        f"EVAL {LEND} 2 fund purse:{sender} 0",
        f"ADD sold:{sender} 1 ADD paid:{sender} 1 RPUSH outbox sale ZINCRBY sellers 1 {sender}",
    ]


def crowd(cluster: Cluster, tag: str) -> None:
    """Has many clients send the transactions that share keys."""

    def send(sender: int) -> None:
        client, kinds = Client(cluster.root, HOSTS[sender % 3]), shared_clauses(sender)
        for number in range(20):
            id_ = f"019b76dc-{ord(tag[0]):02x}{sender:02x}-7cc3-98c4-dc0c0c07{number:04x}"
            client.ask(f"TXN {id_} {kinds[sender // 3 % len(kinds)]}")

    with ThreadPoolExecutor(CROWD) as pool:
        list(pool.map(send, range(CROWD)))


def make_base(cluster: Cluster, client: Client, backup: str) -> None:
    """Follows with so many checkpoints that a base is due."""
    follower = cluster.spawn(f"backup --to {backup} --follow --interval 5ms")
    manifest = cluster.root / backup / "manifest.json"
    time.sleep(2)
    crowd(cluster, "based")
    client.ask("HDEL cold:big f7; ZREM cold:big-board m7; RPUSH cold:big-queue based")
    while not (manifest.exists() and json.loads(manifest.read_text())["layout"]["based"][0]):
        assert follower.poll() is None
        client.ask("INCR ticks")
        time.sleep(0.02)
    follower.terminate()
    assert follower.wait() == 0


def trade(sender: int, number: int) -> tuple[str, Request]:
    """The trades commute, so the data does not depend on which of them a crash interrupted."""
    id_ = f"trade-{sender}-{number}" if sender < SENDERS // 2 else timed_id(sender << 10 | number)
    payer, payee = (WALLETS[it % len(WALLETS)] for it in (sender, sender + 1 + number % 11))
    # Keys that name the sender are written by one trade at a time.
    me = sender
    transactions = [
        f"IF {payer} GE 1 ADD {payer} -1 ADD {payee} 1 HIF bag:{id_} gem ABSENT "
        f"HSET bag:{id_} gem {number} HADD tally {me} 1 SET mark:{me} {number} DEL nothing:{id_}",
        f"IF {payer} GE 1 ADD {payer} -1 ADD {payee} 1 ZIF ranks:{me} {id_} ABSENT "
        f"ZADD ranks:{me} {number} {id_} ZINCRBY leaders 1 {me} ZREM ranks:{me} none "
        f"SADD seen:{me} {id_} SREM seen:{me} none PEXPIREAT seen:{me} {YEAR_2100} "
        f"HSET chest:{me} {number} x HDEL chest:{me} {number - 1} GET mark:{me} NOTE a-sale",
        f"EVAL {COUNT} 1 counted:{me} 1 2 ADD fees 1 SET mark:{me} {number} ADD spent:{me} 1 "
        f"RPUSH sales:{me} {number}",
    ]
    blocks = [
        f"SADD guild:{me} {id_}; APPEND note:{me} a; INCR count:{me}; SETBIT bits:{me} {number} 1;"
        f"SET pass:{id_} p PXAT {YEAR_2100}; SETRANGE range:{me} {number} r;"
        f"HSETNX bag:{me} a{number} b; INCRBYFLOAT float:{me} 0.5; GETSET last:{me} {number}",
        f"RPUSH inbox:{me} a{number} b{number}; LPOP inbox:{me}; LPUSH log:{me} {number};"
        f"LTRIM log:{me} 0 2; ZADD bids:{me} {number} a{number} 9 b{number}; ZPOPMIN bids:{me};"
        f"RPUSH jobs:{me} x; LSET jobs:{me} 0 {number}; HINCRBY stats:{me} n 1",
        f"EVAL {MOVE} 2 turns:{me} state:{me}; SET mark:{me} {number}; ZADD best:{me} GT {number} a",
    ]
    kinds = [f"TXN {id_} {clauses}" for clauses in transactions + shared_clauses(me)]
    kinds += [f"WATCH watched:{me}; MULTI; TXID {id_}; {body}; EXEC" for body in blocks]
    return id_, request(kinds[sender % len(kinds)])


def trade_until_killed(cluster: Cluster) -> tuple[dict[str, Exchange], dict[str, Request]]:
    """Returns the trades that were answered, and those that were under way at the end."""
    answered: dict[str, Exchange] = {}
    unanswered: dict[str, Request] = {}
    clients = [Client(cluster.root, HOSTS[sender % 3]) for sender in range(SENDERS)]

    def send(sender: int) -> None:
        for number in range(1000):
            id_, commands = trade(sender, number)
            try:
                answered[id_] = clients[sender].ask(commands)
            except redis.ConnectionError:
                unanswered[id_] = commands
                return

    senders = [threading.Thread(target=send, args=[sender]) for sender in range(SENDERS)]
    for sender in senders:
        sender.start()
    while len(answered) < 6 * SENDERS:
        time.sleep(0.001)
    # After a pause, every sender's trade begins at the same moment.
    for how, seconds in (signal.SIGSTOP, 0.05), (signal.SIGCONT, random.uniform(0.002, 0.012)):
        for node in cluster.nodes:
            node.send_signal(how)
        time.sleep(seconds)
    cluster.stop(signal.SIGKILL)
    for sender in senders:
        sender.join()
    return answered, unanswered


def write(cluster: Cluster, stack: ExitStack) -> dict[str, object]:
    root = cluster.root
    cluster.run("certs --dir certs " + " ".join(f"--node {host}" for host in HOSTS))
    cluster.start()
    cluster.run("init --nodes 3 --shards 4")
    cluster.run(f"history enable --retain {CENTURY}s")
    client = Client(root, HOSTS[0])
    client.ask(f"RETENTION {CENTURY}")
    client.ask("ACL SETUSER keeper on >keeper-password ~* +@all")
    client.ask("ACL SETUSER shop on >sesame ~shop:* %R~wallet:* +@read +@write")
    client.ask("ACL SETUSER retired off >retired ~* +@read")
    client.ask("ACL SETUSER herald on >herald &news:* +@read")
    client.ask("ACL SETUSER batch on >batch ~* +@all priority=low rate=100")
    _, sha = client.ask(f"SCRIPT LOAD {LOADED}")
    client.ask("MSET " + " ".join(f"{wallet} 1000" for wallet in WALLETS))
    settled: dict[str, Exchange] = {}

    def fill(tag: str) -> None:
        for commands in values(tag):
            client.ask(commands)
        settled.update({id_: client.ask(commands) for id_, commands in outcomes(tag).items()})
        crowd(cluster, tag)
        time.sleep(3)

    # A restart moves what is written so far from the log to the engine's tables.
    fill("cold")
    cluster.run("split --key wallet:7")
    cluster.stop(signal.SIGTERM)
    cluster.start()
    client = Client(root, HOSTS[0])
    backups = {"once": client.read_everything(list(settled)) + client.resend(settled)}
    cluster.run("backup --to backups/once")
    (root / "backups/key").write_text("A" * 43 + "=\n")
    cluster.run("backup --to backups/encrypted --key-file backups/key")

    make_base(cluster, client, "backups/followed")
    follower = cluster.spawn("backup --to backups/followed --follow")
    stack.callback(follower.kill)
    time.sleep(4)
    standby = cluster.start_standby()
    stack.callback(standby.kill)
    cluster.run(f"init --host {STANDBY} --nodes 1 --shards 2")
    restore = cluster.spawn(f"restore --host {STANDBY} --from backups/followed --follow")
    stack.callback(restore.kill)
    fill("warm")
    backups["until"] = client.read_everything(list(settled)) + client.resend(settled)
    until = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    time.sleep(4)
    assert restore.poll() is None
    for process in (restore, standby):
        process.terminate()
        process.wait()
    (root / "standby/BALLAST").unlink()
    client.ask("DEL cold:big-dropped cold:dropped warm:big-dropped warm:dropped cold:medium")
    client.ask("DEL cold:board-dropped cold:queue-dropped warm:big-board warm:big-queue")
    client.ask("ZREMRANGEBYRANK cold:big-board 100 300; LTRIM cold:big-queue 5 -5")
    client.ask("HDEL cold:big f1 f2; APPEND cold:long tail; PERSIST cold:set-lease")
    client.ask("ACL SETUSER gone on >gone ~* +@all; ACL DELUSER gone")
    backups["followed"] = client.read_everything(list(settled)) + client.resend(settled)
    follower.terminate()
    assert follower.wait() == 0

    feed = cluster.feed()
    _, page = client.ask("HISTORY KEY wallet:0 COUNT 1")
    assert isinstance(page, list)
    _, older = client.ask(f"HISTORY KEY wallet:0 BEFORE {page[0]}")
    # Its time passes while the cluster is down.
    client.ask("SET lapses-while-down v PX 2500")
    answered, unanswered = trade_until_killed(cluster)
    cluster.keep("killed")
    time.sleep(3)

    cluster.start()
    client = Client(root, HOSTS[0])
    settled |= answered
    interrupted = [client.ask(commands) for commands in unanswered.values()]
    time.sleep(3)
    resends = client.resend(settled)
    assert sum(map(int, client.strings("MGET " + " ".join(WALLETS)))) == 1000 * len(WALLETS)
    reads = client.read_everything([*settled, *unanswered])
    reads += [client.ask("RETENTION"), client.ask("ACL USERS"), client.ask("ACL GETUSER shop")]
    reads += [client.ask("ACL GETUSER herald"), client.ask(f"EVALSHA {sha} 0 echo")]
    reads += [client.ask("ACL GETUSER batch")]
    status = json.loads(cluster.run("status --json"))
    cluster.stop(signal.SIGTERM)
    cluster.keep("stopped")
    return {
        "status": status,
        "acknowledged": [peek_among(id_, reads) for id_ in settled],
        "settled": resends,
        "interrupted": interrupted,
        "reads": reads,
        "feed": feed,
        "trades": sorted([*answered, *unanswered]),
        "key_history": {"key": "wallet:0", "before": page[0], "page": older},
        "backups": backups,
        "until": until,
    }


def peek_among(id_: str, reads: list[Exchange]) -> Exchange:
    return next(read for read in reads if read[0] == [["PEEK", id_]])


def main(binary: Path, archive: Path) -> None:
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        run_dir = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        source = Path(__file__).with_name("same_machine.c")
        library = root / "same_machine.so"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-ldl", "-o", library], check=True)
        cluster = Cluster(str(binary), root, run_dir)
        stack.callback(cluster.stop, signal.SIGKILL)
        (root / "answers.json").write_text(json.dumps(write(cluster, stack)))
        contents = ["answers.json", "backups", "killed", "standby", "stopped"]
        pack = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "-I", "xz -9e", "-cf"]
        subprocess.run([*pack, archive, *contents], cwd=root, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
