"""A script removes a list's last item with `t[i], t[#t] = t[#t], nil`, which must work as in Redis, since the statement is
none of the exceptions in docs/reference/scripts.md. It silently does not, because of an unrelated table elsewhere in the
source. In the control that table has its function last.

The cause, now fixed: core/lua/src/assignments.rs takes `end, KEYS[1], ARGV[1], n =` for the targets of a statement, finds no end of its
values, and so gives up on the whole source. A name that begins like `__1`, even a field's, has the same effect."""

from rig import CONTROL, Cluster, judge, require

ITEMS = ["run = function() return 1 end", "KEYS[1], ARGV[1], n = 2"]
SCRIPT = f"""
local job = {{{", ".join(ITEMS[::-1] if CONTROL else ITEMS)}}}
local t, i = {{1, 2, 3}}, 3
t[i], t[#t] = t[#t], nil
return t"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        reply = cluster.client()("EVAL", SCRIPT, 1, "key", "argument")
        require(reply == [1, 2, 3], f"Redis gives [1, 2, 3], and this gave {reply}")


judge(check)
