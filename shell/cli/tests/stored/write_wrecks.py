#!/usr/bin/env python3
"""Has 46479ff47 acknowledge transactions that it then cannot apply, and packs the clusters that they have stopped.

    write_wrecks.py BINARY NAME.tar.xz

The archive holds a cluster of three nodes for each function in `WRECKS`, as in `write_fixture.py`. Under each one's
name, `answers.json` has commands, with the replies that follow from what was acknowledged.
"""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from write_fixture import CENTURY, HOSTS, Client, Cluster, Exchange, Reply, Request


class RoomyCluster(Cluster):
    def spawn(self, arguments: str) -> subprocess.Popen[bytes]:
        return super().spawn(arguments.replace("256MiB", "2048MiB"))

    def tags_apart(self) -> tuple[str, str, int, int]:
        """Two hash tags whose shards have different leaders, and those leaders."""
        client, tags = Client(self.root, HOSTS[0]), {}
        for number in range(50):
            _, place = client.ask(f"LOCATE {{t{number}}}")
            assert isinstance(place, list)
            tags[HOSTS.index(str(place[1]).split(":")[0])] = f"{{t{number}}}"
        first, second = list(tags)[:2]
        return tags[first], tags[second], first, second


def block(client: Client, commands: Request) -> Reply:
    # On a busy machine a script may be too slow for its leader, and is then refused in its session.
    for _ in range(5):
        if isinstance(reply := client.send([["MULTI"], *commands, ["EXEC"]]), list):
            return reply
    raise AssertionError(reply)


def late_rows(cluster: RoomyCluster) -> list[Exchange]:
    """A script's late writes take its commit past the size of a log entry."""
    a, b, anchor, lender = cluster.tags_apart()
    client = Client(cluster.root, HOSTS[3 - anchor - lender])
    script = "for i = 1, 2 do redis.call('RPUSH', KEYS[2], unpack(ARGV)) end return redis.call('INCR', KEYS[1])"
    for name, own, late in ("s1", 1, 1), ("s2", 1, 1), ("s3", 1, 1), ("large", 7000, 4000):
        first, second = (f"{b}{name}:{n}".ljust(4096, "k") for n in (1, 2))
        block(client, [["RPUSH", first, *"x" * own], ["EVAL", script, "2", a + name, second, *"y" * late]])
    return [
        ([["GET", a + "large"]], "1"),
        ([["LRANGE", first, "0", "-1"]], [*"x" * 7000]),
        ([["LRANGE", second, "0", "-1"]], [*"y" * 8000]),
    ]


def late_work(cluster: RoomyCluster) -> list[Exchange]:
    """A late write follows steps that have used up a limit on their work."""
    a, b, anchor, lender = cluster.tags_apart()
    client = Client(cluster.root, HOSTS[3 - anchor - lender])
    script = "redis.call('SADD', KEYS[2], ARGV[1]) return redis.call('INCR', KEYS[1])"
    for times in 1, 2, 3, 33:
        edits = [["SETRANGE", b + "scratch", "1048575", "x"], ["DEL", b + "scratch"]] * times
        block(client, [*edits, ["EVAL", script, "2", a + "count", b + "seen", str(times)]])
    return [([["GET", a + "count"]], "4"), ([["SCARD", b + "seen"]], 4), ([["EXISTS", b + "scratch"]], 0)]


def long_tails(cluster: RoomyCluster) -> list[Exchange]:
    """A sale waits for its anchor while four lists take many appends, and must then merge all of those."""
    cluster.run(f"history enable --retain {CENTURY}s")
    a, b, anchor, leader = cluster.tags_apart()
    lists, loaders = [f"{b}events:{n}" for n in range(4)], 8
    client, *others = (Client(cluster.root, HOSTS[leader]) for _ in range(1 + loaders))

    def appends(element: str) -> list[str]:
        return [word for key in lists for word in ("RPUSH", key, element)]

    def sale(name: str) -> list[str]:
        return ["TXN", a + name, "ADD", a + "wallet", "1", "SET", a + name, "x" * 1000, *appends(name)]

    def load(loader: int) -> None:
        connection = others[loader].connection
        for packed in batches[loader::loaders]:
            connection.send_packed_command([packed])
            assert connection.read_response()[0] == b"committed", "the appends must beat the election"

    def batch(number: int) -> bytes:
        clauses = [word for n in range(25) for word in appends(f"{number}.{n}".ljust(1900, "x"))]
        return b"".join(client.connection.pack_command("TXN", f"{b}batch{number}", *clauses))

    batches = [batch(number) for number in range(160)]
    for name in "first", "second":
        client.ask([sale(name)])
    cluster.nodes[anchor].send_signal(signal.SIGSTOP)
    client.connection.send_command(*sale("slow"))
    time.sleep(0.02)
    with ThreadPoolExecutor(loaders) as pool:
        list(pool.map(load, range(loaders)))
    cluster.nodes[anchor].send_signal(signal.SIGCONT)
    assert client.connection.read_response()[0] == b"committed"
    lengths: list[Exchange] = [([["LLEN", key]], 4003) for key in lists]
    ends: list[Exchange] = [([["LINDEX", key, "-1"]], "slow") for key in lists]
    return [([["GET", a + "wallet"]], "3"), *lengths, *ends]


WRECKS: list[Callable[[RoomyCluster], list[Exchange]]] = [long_tails, late_rows, late_work]


def main(binary: Path, archive: Path) -> None:
    with tempfile.TemporaryDirectory() as folder:
        root, answers = Path(folder), {}
        source = Path(__file__).with_name("same_machine.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-ldl", "-o", root / "same_machine.so"], check=True)
        RoomyCluster(str(binary), root, "").run("certs --dir certs --node " + " --node ".join(HOSTS))
        for wreck in WRECKS:
            with tempfile.TemporaryDirectory(dir="/dev/shm") as run_dir:
                cluster = RoomyCluster(str(binary), root, run_dir)
                try:
                    cluster.start()
                    cluster.run("init --nodes 3 --shards 6")
                    Client(root, HOSTS[0]).ask("ACL SETUSER keeper on >keeper-password ~* +@all")
                    time.sleep(10)
                    answers[wreck.__name__] = wreck(cluster)
                    time.sleep(10)
                    assert sum(node.poll() is not None for node in cluster.nodes) >= 2, "it is no wreck"
                finally:
                    cluster.stop(signal.SIGKILL)
            cluster.keep(wreck.__name__)
            for node in "node1", "node2", "node3":
                shutil.rmtree(root / node)
        (root / "answers.json").write_text(json.dumps(answers))
        pack = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "-I", "xz -9", "-cf"]
        subprocess.run([*pack, archive, "answers.json", *answers], cwd=root, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
