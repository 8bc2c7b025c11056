"""An application has loaded 24 scripts of 15 KB each. Each follows a chain of 40 links in one hash, its only key. On an idle
cluster it runs them in one block, through a node that does not lead the key. That must be served: scripts whose keys are on one
shard run "at that shard's leader", may make 2,000 commands, and get at worst OVERLOADED for want of time to compile
(docs/reference/scripts.md). Instead it gets "ERR script waited for too many replies", which does not ask for a retry.
The previous release serves all. The control's scripts have no padding.

Cause: a leader that has compiled 256 KiB in this turn, for anybody, gives Halt::Time (`run` in core/lua/src/interpreter.rs).
`expand` in core/shard/src/txn/job/scripts.rs takes that for a costly script, tries again in the same turn, and then sends it to its
session, where the limit is 150 dependent commands. A new or restarted leader has compiled nothing."""

import itertools

from rig import CONTROL, Cluster, failed, judge, require

WALK = "local at = 0 for i = 1, tonumber(ARGV[1]) do at = redis.call('HGET', KEYS[1], at) end return at"
SERIALS = itertools.count()


def check():
    with Cluster() as cluster:
        cluster.settle()
        client = cluster.client((cluster.locate("chain")[1] + 1) % 3, timeout=60)
        client.insist("HSET", "chain", *[word for link in range(800) for word in (link, link + 1)])

        def call(links):
            source = f"-- {next(SERIALS)} {'' if CONTROL else 'x' * 15_500}\n{WALK}"
            return ("EVALSHA", client.insist("SCRIPT", "LOAD", source), 1, "chain", links)

        replies = [client.block([call(40) for _ in range(24)]) for _ in range(5)]
        errors = [reply[:38] for reply in replies if failed(reply)]
        require(not errors, f"{len(errors)} of 5 blocks on one key got {set(errors)}")


judge(check)
