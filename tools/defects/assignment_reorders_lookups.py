"""A table hands out the next number when it is first asked for a name, and one statement looks up two names in it. Scripts
"behave as in Redis 7" where docs/reference/scripts.md is silent. Redis and the last release give Ann 1 and Bob 2, but now
the two are silently exchanged, and stored so. No place is assigned twice. The control uses two statements.

The cause, now fixed: core/lua/src/assignments.rs works the targets out after the values, and from right to left, if it sees no call. But
`__index`, `__concat` and the other metamethods are calls too."""

from rig import CONTROL, Cluster, judge, require

ASSIGN = "seat[id.ann] = 'ann' seat[id.bob] = 'bob'" if CONTROL else "seat[id.ann], seat[id.bob] = 'ann', 'bob'"
SCRIPT = f"""
local id = setmetatable({{}}, {{__index = function(known, name)
  known[name] = redis.call('RPUSH', KEYS[1], name)
  return known[name]
end}})
local seat = {{}}
{ASSIGN}
return seat"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        seen = [client.insist("EVAL", SCRIPT, 1, "queue"), client.insist("LRANGE", "queue", 0, -1)]
        require(seen == [[b"ann", b"bob"]] * 2, f"the reply and the stored list are {seen}")


judge(check)
