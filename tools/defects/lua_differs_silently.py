"""Each of these scripts must give the answer that Redis gives, or an error. Each silently gives another answer.

Cause: Luau lays tables out otherwise than Lua 5.1, and has another compiler and another generator. No script can be
told from one that relies on those.
The control runs only a script that has none of those."""

from rig import CONTROL, Cluster, failed, judge, require

IN_REDIS = {
    "return #{1, nil, 3, nil}": 1,
    "return ({'b', [1] = 'a'})[1]": b"b",
    "for i = 1e-20, 1 do return tostring(i) end": b"0",
    "local t = {1, 2} t.x, t.x = unpack(t) return t.x": 1,
    "math.randomseed(42) return math.random(100)": 75,
}


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, expected = cluster.client(), {r'return "\65"': b"A"} if CONTROL else IN_REDIS
        replies = {script: client("EVAL", script, 0) for script in expected}
        other = {script: it for script, it in replies.items() if it != expected[script] and not failed(it)}
        require(not other, f"{len(other)} scripts silently gave another answer than Redis: {other}")


judge(check)
