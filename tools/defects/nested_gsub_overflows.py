"""A script expands a template that refers to another, 120 deep, through `gsub` with a function. Redis and the last release
serve it, and it is within every stated limit (N6). It got "C stack overflow". The control is 60 deep.

Cause: `replacement` (core/lua/src/library/adapted.rs) called the script's function with `lua_call`, so each level took two
of Luau's 200 nested calls from C."""

from rig import CONTROL, Cluster, judge, require

SCRIPT = """
local function expand(text)
  return (text:gsub('<(%d+)>', function(n) return n == '0' and 'end' or expand('<' .. n - 1 .. '>') end))
end
return expand(ARGV[1])"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        reply = cluster.client()("EVAL", SCRIPT, 0, "<60>" if CONTROL else "<120>")
        require(reply == b"end", f"it got {reply}")


judge(check)
