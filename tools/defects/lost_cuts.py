"""What the scripts share in which a lone node's shard splits, and a recovery then takes it back to before its cut."""

import os
import re
import time
from binascii import crc_hqx
from collections.abc import Callable

from backups import Backup
from rig import CONTROL, PORT, Cluster, SetUpFailed, brief, eventually, failed, require
from salvaging import salvage
from standbys import Follower, set_up, switch_over

# What the first of two shards always keeps, what its second and its first cut give away, and the other shard.
KEPT, GIVEN_LATER, GIVEN, OTHER = range(2048), range(2048, 4096), range(4096, 8192), range(8192, 16384)
INTENT_ROW = re.compile(rb"(?=(\0\x01[^\0].{15}))", re.DOTALL)


def names(prefix: str, slots: range) -> list[str]:
    candidates = (f"{prefix}:{number}" for number in range(2000))
    return [name for name in candidates if crc_hqx(name.encode(), 0) % 16384 in slots]


def run(cluster: Cluster, *words: str) -> str:
    done = cluster.command(*words)
    if done.returncode:
        raise SetUpFailed(f"{words[0]} said {done.stdout.strip()[-200:]!r}")
    return done.stdout


def split(cluster: Cluster, key: str) -> None:
    run(cluster, "split", "--key", key)
    time.sleep(3)
    cluster.client().insist("ACL", "SETUSER", "later", "off")  # A recovery may undo the last change of the map.


def recover_from_damage(cluster: Cluster, places: Callable[[bytes], list[int]]) -> None:
    """Kills the node, flips a bit at each of these places in its log, and salvages and recovers it."""
    time.sleep(1)
    cluster.stop(0)
    newest = max(cluster.dir(0).glob("log/*.raftlog"))
    contents = bytearray(newest.read_bytes())
    for place in places(bytes(contents)):
        contents[place] ^= 1
    newest.write_bytes(contents)
    salvage(cluster.dir(0))
    cluster.start(0)
    time.sleep(2)
    run(cluster, "recover", "--accept-data-loss")


def check_trade_on_both_halves(commits: bool, cuts: int) -> None:
    """The log loses the end of a trade's intent, whose first key is in the half that is given away. In a control it is not."""
    with Cluster(size=1, shards=2, memory_mib=512) as cluster:
        client, keys, value = cluster.client(), names("key", KEPT)[:200], os.urandom(32)
        client.insist("MSET", *[word for key in keys for word in (key, 1)])
        till, sword, wallet = names("till", OTHER)[0], names("sword", KEPT if CONTROL else GIVEN)[0], names("wallet", GIVEN_LATER)[0]
        writes = [("SET", sword, value[:8]), ("SET", wallet, value)]
        clauses = [("IF", till, "ABSENT" if commits else "EXISTS"), ("SET", till, "x" * 200), *writes]
        client.insist("TXN", names("order", OTHER)[0], *[word for clause in clauses for word in clause])
        time.sleep(1)
        for _ in range(cuts):
            split(cluster, keys[0])
        for _ in range(120 if commits else 0):  # The anchor forgets the commit.
            client.insist("INCR", names("later", OTHER)[0])
            time.sleep(0.1)

        def end_of_intent(log: bytes) -> list[int]:
            """The name of the intent's row comes shortly before the value, and comes again where the row is deleted."""
            intent = log.index(value)
            deletions = [log.find(name, intent) for name in INTENT_ROW.findall(log, intent - 100, intent)]
            if max(deletions, default=-1) < 0:
                raise SetUpFailed("the log has no end of the intent")
            return [max(deletions)]

        recover_from_damage(cluster, end_of_intent)
        eventually(30, lambda: failed(reply := cluster.client()("MGET", *keys)) and f"sound keys get {brief(reply)}", "after `recover`")
        client = cluster.client()
        require(client.insist("MGET", *keys) == [b"1"] * len(keys), "keys from before the damage are lost")
        made = [it is not None for it in client.insist("MGET", till, sword, wallet)]
        require(made == [commits] * 3, f"the trade's three writes are {made}, where all should be {commits}")


def check_round_across_cut(child_loses_copy: bool) -> None:
    """A promoted standby splits, and its log loses the order to apply its last round. A control splits only afterwards."""
    values = {f"item:{number}": os.urandom(24) for number in range(300)}

    def after_staging(log: bytes) -> list[int]:
        """Each value is logged when it is staged, when it is applied, and if it moves, when it is copied."""
        staged = max(log.index(value) for value in values.values())
        applied = [log.index(value, staged + 1) for value in values.values()]
        copied = [found for value in values.values() if (found := log.find(value, max(applied) + 1)) > 0]
        return [(staged + min(applied)) // 2, *(copied[:1] if child_loses_copy else [])]

    with Cluster(1, 1, 512) as first, Cluster(1, 1, 512, PORT + 20) as cluster:
        backup = Backup(first, "--follow", "--interval", "200ms").await_snapshot()
        Follower(cluster, backup.folder).await_following()
        first.client().block([("SET", key, value) for key, value in values.items()])
        switch_over(backup, cluster)
        if not CONTROL:
            split(cluster, "any")
        recover_from_damage(cluster, after_staging)
        time.sleep(3)
        if not CONTROL:
            set_up(20, lambda: cluster.status()["shards"]["total"] != 2 and "there is one shard", "after `recover`")
        promoted = cluster.command("promote", timeout=30)
        require(promoted.returncode == 0, f"promote said {promoted.stdout.strip()[-200:]!r}")
        if "warning" in promoted.stdout or "already" in promoted.stdout:
            raise SetUpFailed(f"the damage was not between the staging and the promotion: {promoted.stdout!r}")
        if CONTROL:
            split(cluster, "any")

        cluster.restart()
        client = cluster.client()
        require(client.insist("MGET", *values) == list(values.values()), "keys are lost")
        require((count := client.insist("DBSIZE")) == len(values), f"DBSIZE gave {count} for {len(values)} keys")
        require((flushed := client.insist("FLUSHALL")) == "OK", f"FLUSHALL got {brief(flushed)}")
        require((left := client.insist("DBSIZE")) == 0, f"DBSIZE gave {left} after FLUSHALL")
