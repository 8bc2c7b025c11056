"""History is on, two of three disks are full, and 500 keys reach their one expiry time. Five seconds later a GET finds the first
gone. DBSIZE must not count the others, and a snapshot that begins now must not show them. The previous release passes.

N9: "No request sees a key whose time had passed when it came." P107: "Keys with one expiry time go together for every reader and
transaction." docs/runbook/full-disk.md allows only that `SCAN` and `DBSIZE` "may be refused".

Cause: with `must_wait` (core/shard/src/leader/control.rs:228) the overdue keys on a page of the index are dropped, but the pass over
the index still counts as whole, and a count or a pin waits for nothing else. The control leaves history off."""

import time

from held_expiries_keep_disks_full import SESSIONS, FullFollowers
from rig import failed, judge, require, unshare


def check():
    unshare("--mount", "mount")
    with FullFollowers(shards=2, memory_mib=256) as cluster:
        cluster.fill_until_sessions_end()
        time.sleep(5)
        client, auditor, wrong = cluster.client(), cluster.client(), []
        require(client.insist("GET", SESSIONS[0]) is None, "GET shows an expired key")
        count = client("DBSIZE")
        if not failed(auditor("SNAPSHOT", "BEGIN")) and not failed(values := auditor("MGET", *SESSIONS[:20])):
            if shown := sum(value is not None for value in values):
                wrong.append(f"a snapshot begun 5 s after their time shows {shown} of 20 keys")
        auditor.close()
        for key in SESSIONS:
            client.insist("EXISTS", key)
        if not failed(count) and count != (true := client.insist("DBSIZE")):
            wrong.append(f"DBSIZE said {count} of {true} keys")
        require(not wrong, ", and ".join(wrong))


judge(check)
