"""Under an ID, a script goes through a reply, and then passes the limit on CPU time by comparing long strings. If the same
work is served when the strings differ in their first byte, the slow run must leave its ID unused (N11;
docs/reference/scripts.md). With 5,000 items, the ID's outcome was "too much work" for ever. The control has only 500.

Cause: only a leader gave extra work for a long reply. A run that was too slow there went to its session, which was out
of work, and committed that as the outcome."""

from rig import CONTROL, Cluster, failed, judge, require

SCRIPT = """
local items, tail, count = redis.call('LRANGE', KEYS[1], 0, -1), string.rep('x', 3e5), 0
for _, item in ipairs(items) do count = count + struct.unpack('B', item) end
local a, b = 'a' .. tail .. 'a', ARGV[1] .. tail .. 'b'
for _ = 1, 2 * #items + 4000 do if a < b then count = count + 1 end end
return redis.call('INCR', KEYS[2])"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        for size in [500] if CONTROL else [500, 5000]:
            call, name = ("EVAL", SCRIPT, 2, f"{{a}}list{size}", "{a}n"), f"{{a}}id{size}"
            client.insist("RPUSH", call[3], *range(size))
            quick = client(*call, "b")
            if size > 500 and failed(quick) and "too much work" in quick:
                continue
            reply = client.block([("TXID", name), (*call, "a")])
            outcome = client.insist("PEEK", name)
            require(b"aborted" not in (outcome or []), f"a slow run left the outcome {outcome}: {reply}")


judge(check)
