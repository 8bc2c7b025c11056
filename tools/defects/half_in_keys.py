"""With no fault, transactions move one sword between two keys on different shards, so exactly one key exists at
every moment. KEYS and DBSIZE must count one. The control asks inside SNAPSHOT BEGIN."""

import sys
import threading
import time
from collections import Counter

from rig import CONTROL, Cluster, judge, require


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        names = [cluster.tags[0] + "sword", cluster.tags[-1] + "sword"]
        writer, reader, end = cluster.client(0), cluster.client(1), time.monotonic() + 10
        writer.insist("SET", names[0], 1)

        def trade():
            for n in range(10**6):
                if time.monotonic() > end:
                    return
                old, new = names[n % 2], names[1 - n % 2]
                assert writer.insist(
                    "TXN", f"t{n}", "IF", old, "EXISTS", "DEL", old, "SET", new, 1
                )[0] in (b"committed", "committed")

        thread = threading.Thread(target=trade)
        thread.start()
        keys, sizes, exists = Counter(), Counter(), Counter()
        while time.monotonic() < end:
            if CONTROL:
                reader.insist("SNAPSHOT", "BEGIN")
            keys[len(reader.insist("KEYS", "*"))] += 1
            sizes[reader.insist("DBSIZE")] += 1
            exists[reader.insist("EXISTS", *names)] += 1
            if CONTROL:
                reader.insist("SNAPSHOT", "END")
        thread.join()
        seen = f"KEYS counted {dict(keys)}, DBSIZE {dict(sizes)}, EXISTS {dict(exists)}"
        if CONTROL:
            print(seen, file=sys.stderr)
        require(set(keys) | set(sizes) == {1}, seen)


judge(check)
