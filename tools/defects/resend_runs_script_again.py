"""A script under an ID collects the coins in Ann's mail, which is on another shard than her wallet. It commits with one
letter. Then 800 more letters arrive, and the game resends the ID, whose reply it had lost. An idle cluster must give
the first reply. Instead every resend gets OVERLOADED after 2 s, so the packages end `Unsettled`. In the control ten
letters arrive.

P22: a resent ID gets its first final reply from any node, for ever. P136.

Cause: a script that runs in its session is run to its end on today's data before anything looks at its ID
(`proceed` in core/redis/src/client/read_modify_write.rs). Whatever stops that run is the reply: its deadline, or the
errors of `may_pass`, such as "ERR script used too much CPU time, and had no effect", which the packages call final."""

from rig import CONTROL, Cluster, brief, judge, require

LETTERS = 10 if CONTROL else 800
COLLECT = """
local coins = 0
for _, letter in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do
  coins = coins + redis.call('HGET', KEYS[2], letter)
end
redis.call('DEL', KEYS[1], KEYS[2])
redis.call('INCRBY', KEYS[3], coins)
return coins
"""


def check():
    with Cluster() as cluster:
        cluster.settle()
        client, (post, ann, *_) = cluster.client(), cluster.tags

        def deliver(count):
            client.insist("HSET", post + "coins", *[word for letter in range(count) for word in (letter, 5)])
            client.insist("RPUSH", post + "letters", *range(count))

        collect = ("TXN", ann + "collect-1", "EVAL", COLLECT, 3, post + "letters", post + "coins", ann + "wallet", 0)
        deliver(1)
        first = client.insist(*collect)
        deliver(LETTERS)
        again = [cluster.client(node % 3)(*collect) for node in range(6)]
        require(first in again, f"a TXN got {first}, and its six resends got {' '.join(map(brief, again))}")


judge(check)
