"""A script makes text of numbers with `..`, `%s` and `table.concat`. It must get Redis's digits, or a key that it names so is another
key than in Redis. The control has only short integers.

Cause: Luau writes a number with as many digits as it needs, where Lua 5.1 writes 14."""

from rig import CONTROL, Cluster, judge, require

IN_REDIS = {
    "return 1 / 3 .. ''": b"0.33333333333333",
    "local price = 0.1 + 0.2 return 'price:' .. price .. ':' .. 2^53": b"price:0.3:9.007199254741e+15",
    "return string.format('%s', 2 / 3)": b"0.66666666666667",
    "return table.concat({1 / 3, 1e15}, ' ')": b"0.33333333333333 1e+15",
}


def check() -> None:
    with Cluster(size=1, memory_mib=256) as cluster:
        for script, expected in ({"return 'order:' .. 17": b"order:17"} if CONTROL else IN_REDIS).items():
            reply = cluster.client()("EVAL", script, 0)
            require(reply == expected, f"`{script}` gave {reply}, where Redis gives {expected!r}")


judge(check)
