"""Under an ID, a script passes the limit on CPU time. That depends on the node's load and on the keys' values, so another copy may
still commit. The error must therefore be one that tells a stock client to send the ID again. Without an ID it stays an ERR. The
control's strings differ in their first byte, so its script commits.

Cause: `fail` (core/redis/src/client/read_modify_write.rs) left the ID unused, and answered with an ERR, which looks final."""

from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require, transient

SCRIPT = """
local tail, count = string.rep('x', 1e6), 0
local a, b = 'a' .. tail .. 'a', ARGV[1] .. tail .. 'b'
for _ = 1, 5000 do if a < b then count = count + 1 end end
return redis.call('INCR', KEYS[1])"""


def check() -> None:
    with Cluster(size=1, shards=2) as cluster:
        client, call, first = cluster.client(), ("EVAL", SCRIPT, 1, "{a}n"), "b" if CONTROL else "a"
        alone = client(*call, first)
        if not CONTROL and not (failed(alone) and alone.code == "ERR" and "CPU time" in alone):
            raise SetUpFailed(f"without an ID the script got {alone}")
        for reply in client("TXN", "{a}one", *call, 1, first), client.block([("TXID", "{a}two"), (*call, first)]):
            require(not failed(reply) or transient(reply), f"an ID is unused, but its request got {reply}")


judge(check)
