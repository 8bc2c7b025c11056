"""`bit` and `math.randomseed` take a string such as '-0x10' for a number, in Redis 7 (P44, P183) and in the previous release. Now
they raise an error. And the new table `arg` is wrong in a script that has its own `select` (the previous release had no `arg`).
The control uses '-16' and another name.

Causes: `parse` in core/lua/src/number.rs knows no sign before `0x`, nor hexadecimal fractions, and `bit` and `math.random` now
use it. DECLARATION in core/lua/src/varargs.rs calls whatever `select` is in scope."""

from rig import CONTROL, Cluster, brief, judge, require

NUMBER, NAME = ("-16", "choose") if CONTROL else ("-0x10", "select")
CASES = {
    "return bit.tobit(ARGV[1])": -16,
    "math.randomseed(ARGV[1]) return 1": 1,
    f"local function {NAME}(a, b) return b end local function f(...) return arg.n end return f(7, 8)": 2,
}


def check():
    with Cluster(size=1, shards=2) as cluster:
        replies = [cluster.client()("EVAL", source, 1, "k", NUMBER) for source in CASES]
        require(replies == [*CASES.values()], f"got {' '.join(map(brief, replies))} where Redis gives {[*CASES.values()]}")


judge(check)
