"""A script escapes 20,000 bytes with `gsub` and a table, from 40 Lua calls deep, as a recursive encoder might. No `gsub` is nested. It must
be served, as it is by the last release. The control makes the same call from a shallow place.

The cause, in d6423512: beneath 32 calls of any kind, `gsub` (core/lua/src/library/adapted.rs) wrapped its table or function in
`giving_text` (core/lua/src/prelude.lua). That wrapper was in Lua, so every match was charged as work."""

from rig import CONTROL, Cluster, judge, require

SCRIPT = """
local function walk(depth)
  if depth == 0 then return #(ARGV[2]:gsub('.', {a = 'b'})) end
  local length = walk(depth - 1)
  return length
end
return walk(tonumber(ARGV[1]))
"""


def check() -> None:
    with Cluster(size=1, shards=1, memory_mib=256) as cluster:
        client = cluster.client()
        replies = [client("EVAL", SCRIPT, 0, 0 if CONTROL else 40, "a" * 20000) for _ in range(30)]
        require(20000 in replies, f"all {len(replies)} calls were refused: {set(replies)}")


judge(check)
