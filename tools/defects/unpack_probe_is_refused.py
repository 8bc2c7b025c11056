"""Dramatiq 2.2.1 runs this script before its first command, to learn how much `unpack` takes. Redis answers 7992, and so
must Tallyport (P44, N6): it makes 30,000 turns of a loop, and the limit is "about 50,000". Instead it is out of work, so
Dramatiq can neither enqueue nor fetch. The control starts from a size at which one probe is enough.

Cause: the usual work (MAX_SCRIPT_WORK) is spent on growing the tables, on holding them, and on `unpack`."""

from rig import CONTROL, Cluster, judge, require

PROBE = """
local function unpack_with_size(n)
    local items = {}
    for i = 0, n do items[i] = 0 end
    ;(table.unpack or unpack)(items)
end
local size = %d
while pcall(function() unpack_with_size(size * 2) end) do size = size * 2 end
return size"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        reply = cluster.client()("EVAL", PROBE % (7992 if CONTROL else 999), 0)
        require(reply == 7992, f"the probe got {reply}")


judge(check)
