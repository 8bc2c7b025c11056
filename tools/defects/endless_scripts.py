"""Sixteen connections keep sending scripts that never end, on one shard and across two. Each must fail
and change nothing, and reads of that shard must be at most 10 ms slower at the 99th percentile."""

import time

from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

SECONDS, SENDERS = 4, 16
ENDLESS = [
    "while true do end",
    "string.find(string.rep('a', 5000), '.-.-.-.-b')",
    "local s = string.rep('x', 1e6) while true do local t = s .. #s end",
    "while true do pcall(function() while true do end end) end",
]


def check():
    with Cluster() as cluster:
        cluster.settle()
        keys = [f"{tag}touched" for tag in cluster.tags[:2]]

        def work(number):
            client, times, end = cluster.client(number % 3), [], time.monotonic() + SECONDS
            while (began := time.monotonic()) < end:
                if number == 0:
                    require(client("GET", f"{keys[0]}-other") is None, "a read failed")
                else:
                    named = keys[: 1 + number // 4 % 2]
                    reply = client("EVAL", f"redis.call('SET', KEYS[1], 1) {ENDLESS[number % 4]}", len(named), *named)
                    require(failed(reply), f"an endless script gave {brief(reply)}")
                times.append(1000 * (time.monotonic() - began))
            return sorted(times)

        alone, beside = work(0), at_once(work, range(1 if CONTROL else 1 + SENDERS))[0]
        before, after = (times[len(times) * 99 // 100] for times in (alone, beside))
        seen = f"p99 rose from {before:.1f} to {after:.1f} ms, and the most from {alone[-1]:.1f} to {beside[-1]:.1f}"
        print(seen)
        require(cluster.client().insist("EXISTS", *keys) == 0, "a stopped script has written")
        require(after - before <= 10, seen)


judge(check)
