"""Players trade swords across shards while a continuous backup runs, and then all three replicas of a
shard are lost. The operator follows docs/runbook/: a partial backup, `recover`, and then, since no
replica survives, a restore of the whole backup into a new cluster. There every sword must have one
owner, the coins must add up, and no resent ID may run twice. The backup must not have gone on across
the recovery, and the partial one must be refused. The runbook once advised copying the lost shard's
keys into the cluster that survived, which gave a sword two owners."""

import random
import shutil
import subprocess
import threading
import time

from rig import BINARY, CONTROL, PORT, Cluster, eventually, failed, judge, require

COINS, SWORDS = 1000, 24


def trade_until(stop, cluster, via, sent):
    """Each sale also counts itself with no guard, so that running it twice would show."""
    client = cluster.client(via)
    while not stop.is_set():
        seller, buyer, home = (random.choice(cluster.tags) for _ in range(3))
        sword, number = random.randrange(SWORDS), f"{via}-{len(sent)}"
        if seller == buyer:
            continue
        sale = ("HIF", seller + "inv", sword, "EQ", 1, "HDEL", seller + "inv", sword, "HSET", buyer + "inv", sword, 1)
        payment = ("ADD", buyer + "wallet", -1, "ADD", seller + "wallet", 1, "ADD", buyer + number, 1)
        command = ("TXN", f"{home}order-{number}", *random.choice([sale, ()]), *payment)
        sent.append((command, buyer + number, time.monotonic(), client(*command)))


def audit(cluster, sent, safe_until, context):
    client = cluster.client()
    swords = sorted(int(it) for tag in cluster.tags for it in client.insist("HKEYS", tag + "inv"))
    require(swords == list(range(SWORDS)), f"{context}, the swords are {swords}")
    coins = sum(map(int, client.insist("MGET", *[tag + "wallet" for tag in cluster.tags])))
    require(coins == COINS * len(cluster.tags), f"{context}, there are {coins} coins")
    counts = client.pipeline([("GET", counter) for _, counter, _, _ in sent])
    require(set(counts) <= {None, b"1"}, f"{context}, trades have run {set(counts)} times")
    for (_, _, at, reply), count in zip(sent, counts):
        was_committed = not failed(reply) and "committed" in str(reply)
        require(count or not was_committed or at > safe_until, f"{context}, an early trade is missing")


def check():
    with Cluster(size=6, shards=8, memory_mib=256) as old:
        old.settle()
        client = old.client()
        client.insist("MSET", *[word for tag in old.tags for word in (tag + "wallet", COINS)])
        for sword in range(SWORDS):
            client.insist("HSET", old.tags[sword % old.shards] + "inv", sword, 1)
        _, _, lost = old.locate(old.tags[0])
        survivors = [node for node in range(old.size) if node not in lost]
        via, backup, partial = survivors[0], old.root / "backup", old.root / "partial"

        line = [BINARY, "backup", "--host", old.address(via), "--to", backup, "--follow"]
        follower = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            stop, records = threading.Event(), [[] for _ in survivors]
            traders = [threading.Thread(target=trade_until, args=(stop, old, *it)) for it in zip(survivors, records)]
            for trader in traders:
                trader.start()
            time.sleep(8)
            safe_until = time.monotonic() - 5
            if not CONTROL:
                old.stop(*lost)
            time.sleep(2)
            stop.set()
            for trader in traders:
                trader.join()
            sent = sum(records, [])
            require(sum("committed" in str(it[3]) for it in sent) > 100, "few trades have committed")

            if not CONTROL:
                for node in lost:
                    shutil.rmtree(old.dir(node))
                done = old.command("backup", "--to", partial, via=via)
                require(done.returncode == 3, f"the partial backup ended with {done.stdout.strip()[-100:]!r}")
                names = ",".join(map(old.address, lost))
                done = old.command("recover", "--lost", names, "--accept-data-loss", via=via)
                require(done.returncode == 0, f"recover: {done.stdout.strip()[-100:]!r}")
                require("NO REPLICA SURVIVES" in done.stdout, "recover did not say that a shard is gone")
                require("whole backup" in done.stdout, "recover did not say what to do about an emptied shard")
                eventually(30, lambda: old.stuck_shards(via), "after the recovery")
                eventually(30, lambda: follower.poll() is None and "the backup goes on", "after the recovery")
                require(follower.returncode != 0, "the backup ended as if all were well")
                done = old.command("backup", "--to", backup, via=via)
                require(done.returncode != 0, "the backup was resumed across the recovery")
        finally:
            follower.kill()
            follower.wait()
        old.stop(*old.processes)

        with Cluster(size=3, shards=8, memory_mib=256, port=PORT + 20) as new:
            if not CONTROL:
                require(new.command("restore", "--from", partial).returncode != 0, "a partial backup was restored")
            done = new.command("restore", "--from", backup)
            require(done.returncode == 0, f"restore: {done.stdout.strip()[-100:]!r}")
            audit(new, sent, safe_until, "after the restore")
            client = new.client()
            for command, *_ in sent:
                client.insist(*command)
            audit(new, sent, safe_until, "after every ID was sent again")


judge(check)
