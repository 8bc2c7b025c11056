"""Two ordinary scripts that the previous release serves, and that are well within "about 50,000 turns of a loop"
(docs/reference/scripts.md), are refused every time. One rolls a die 20,000 times, and under an ID its abort is final. The other
is given an argument of 1 MB, which it only measures, and then does 12,000 turns of arithmetic on numbers. The control does a quarter of each.

Causes: `math.random` is now a Rust function that charges 5 for itself and each argument (core/lua/src/library.rs,
WORK_PER_NUMBER), so a roll costs 31 where it cost 16. And once a run has a long string, `on_instruction` (core/lua/src/stepping.rs)
counts every instruction as an operator on it, and so reads the CPU clock at each ninth, which itself uses up the 15 ms."""

from rig import CONTROL, Cluster, failed, judge, require

SHARE = 4 if CONTROL else 1
ROLL = "local sum = 0 for i = 1, tonumber(ARGV[1]) do sum = sum + math.random(1, 6) end return sum"
MIX = """local x = #ARGV[2]
for i = 1, tonumber(ARGV[1]) do
  x = (x * 31 + i) % 1000003  x = (x * 37 + i) % 1000003  x = (x * 41 + i) % 1000003  x = (x * 43 + i) % 1000003
end
return x"""


def check():
    with Cluster(size=1, shards=2) as cluster:
        client, seen = cluster.client(), []
        for name, source, turns, size in (("rolls", ROLL, 20_000, 0), ("turns beside a long value", MIX, 12_000, 1_000_000)):
            replies = [client("EVAL", source, 1, "map", turns // SHARE, "a" * size) for _ in range(10)]
            if all(map(failed, replies)):
                seen.append(f"{turns} {name} got {replies[0]:.33} 10 times of 10")
        require(not seen, "; ".join(seen))


judge(check)
