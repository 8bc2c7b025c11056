"""Each of these scripts must give the answer that Redis gives, or an error. Each silently gives another answer.

Cause: Luau follows later versions of Lua in some things, and differs where Lua 5.1 leaves the answer undefined.
The control runs only a script that has none of those."""

from rig import CONTROL, Cluster, failed, judge, require

IN_REDIS = {
    r'return "\x41"': b"x41",
    r'return "a\z  b"': b"az  b",
    r'return "\u{41}"': b"u{41}",
    "return tostring(math.log(8, 2))": b"2.0794415416798",
    'return {string.find("ag", "%g")}': [2, 2],
    "return #setmetatable({}, {__len = function() return 5 end})": 0,
    "local t = {} t[1], t[1] = 1, 2 return t[1]": 1,
    "return #{1, nil, 3, nil}": 1,
    r'return tostring(cmsgpack.unpack("\207\255\255\255\255\255\255\255\255"))': b"-1",
    "return {cmsgpack.unpack_limit(cmsgpack.pack(1, 2), 0)}": [1, 2],
}


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        client, expected = cluster.client(), {r'return "\65"': b"A"} if CONTROL else IN_REDIS
        replies = {script: client("EVAL", script, 0) for script in expected}
        other = {script: it for script, it in replies.items() if it != expected[script] and not failed(it)}
        require(not other, f"{len(other)} scripts silently gave another answer than Redis: {other}")


judge(check)
