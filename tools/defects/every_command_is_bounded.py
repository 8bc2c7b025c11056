"""Every command that names a key is sent 9,990 times in one block, with costly arguments, on large keys that are not in the
cache. It is sent again before a script, which makes the leader try it first, and before a COPY, which makes a read rehearse it.
Each block may be served or refused, but none may hold its worker for half of the watchdog's 10 s: "A request that crashes a node, stops
a shard" is a vulnerability (SECURITY.md). A command that is added to the server must be added here too.
The control sends each once."""

import threading
import time

from rig import CONTROL, Client, Cluster, SetUpFailed, brief, judge, require

REPEATS = 1 if CONTROL else 9990
LONGEST_STALL = 5
# Each has a key of its own, of the kind that it names. `@` stands for that key too.
COMMANDS = """
GET string; GETDEL string; GETEX string EX 999; GETSET string a; MGET string @ @ @; STRLEN string; GETRANGE string 0 -1
SUBSTR string 0 -1; GETBIT string 9; SETBIT string 8388607 1; SETRANGE string 1048575 a; APPEND string a; SET string a GET
SETNX string a; SETEX string 999 a; PSETEX string 999999 a; MSET string a; MSETNX string a; LCS string @; INCR string
DECR string; INCRBY string 1; DECRBY string 1; INCRBYFLOAT missing 1e4900; HINCRBYFLOAT hash f 1e4900
DEL hash; UNLINK zset; EXISTS hash; TOUCH hash; TYPE hash; RENAME hash @; RENAMENX hash @; COPY hash {t}other REPLACE
RESTORE hash 0 junk REPLACE; EXPIRE hash 999; PEXPIRE hash 999999; EXPIREAT hash 1; PEXPIREAT hash 1; PERSIST hash
MEMORY USAGE hash; TTL hash; PTTL hash; EXPIRETIME hash; PEXPIRETIME hash
HGET fat 0; HMGET fat 0 0 0 0 0 0 0 0 0 0 0 0; HSTRLEN fat 0; HEXISTS fat 0; HSET fat 0 a; HMSET fat 0 a; HSETNX fat 0 a
HDEL fat 0; HINCRBY fat 0 1; HLEN hash; HGETALL hash; HKEYS hash; HVALS hash; HSCAN hash 0 COUNT 10000; HSCAN fat 0
HRANDFIELD hash -1000000 WITHVALUES; HRANDFIELD hash 5; HRANDFIELD fat -30 WITHVALUES
SADD set a; SREM set 1; SCARD set; SISMEMBER set 1; SMISMEMBER set 1 2 3; SMEMBERS set; SSCAN set 0 COUNT 10000
SRANDMEMBER set -1000000; SRANDMEMBER set 9; SPOP set 3; SMOVE set @ 1; SUNION set @ @; SINTER set @ @; SDIFF set @ @
SINTERCARD 2 set @; SUNIONSTORE set @ @; SINTERSTORE set @ @; SDIFFSTORE set @ {t}none
ZADD zset 1 a; ZINCRBY zset 1 7; ZREM zset 1; ZCARD zset; ZSCORE zset 1; ZMSCORE zset 1 2 3; ZRANK zset 9; ZREVRANK zset 9
ZCOUNT zset 5 9999; ZLEXCOUNT zset [1 [8; ZRANGE zset 0 -1 WITHSCORES; ZREVRANGE zset 0 -1 WITHSCORES; ZRANGEBYLEX zset - +
ZREVRANGEBYLEX zset + -; ZRANGEBYSCORE zset -inf inf; ZREVRANGEBYSCORE zset inf -inf; ZSCAN zset 0 COUNT 10000
ZRANDMEMBER zset -1000000 WITHSCORES; ZRANDMEMBER zset 5000; ZRANGE vast 0 -1 WITHSCORES; ZRANDMEMBER vast -1000000
ZPOPMIN zset 3; ZPOPMAX zset 3; BZPOPMIN zset 1; BZPOPMAX zset 1
ZMPOP 1 zset MIN COUNT 3; BZMPOP 1 1 zset MAX; ZREMRANGEBYRANK zset 9 11; ZREMRANGEBYSCORE zset 9 20000
ZREMRANGEBYLEX zset [1 [2; ZRANGESTORE zset @ 0 -1; ZUNION 2 zset @; ZINTER 2 zset @; ZDIFF 2 zset @; ZINTERCARD 2 zset @
ZUNIONSTORE zset 2 @ @; ZINTERSTORE zset 2 @ @; ZDIFFSTORE zset 2 @ {t}none; ZUNION 2 set @
LPUSH list a; RPUSH list a; LPUSHX list a; RPUSHX list a; LPOP list 3; RPOP list 3; BLPOP list 1; BRPOP list 1; LLEN list
LMPOP 1 list LEFT; BLMPOP 1 1 list LEFT; LINDEX list 999; LRANGE list 0 -1; LSET list 999 a; LINSERT list BEFORE 15000 a
LREM list 0 none; LPOS list none; LTRIM list 1 -2; LMOVE list @ LEFT RIGHT; BLMOVE list @ LEFT RIGHT 1; RPOPLPUSH list @
BRPOPLPUSH list @ 1"""
ELSEWHERE = {
    "EVAL",
    "EVALSHA",
    "EVAL_RO",
    "EVALSHA_RO",
    "TXN",
    "WATCH",
    "LOCATE",
    "SPUBLISH",
    "SSUBSCRIBE",
    "SUNSUBSCRIBE",
}
MEMBERS = range(30_000)
FILLS: dict[str, tuple[object, ...]] = {
    "missing": ("DEL",),
    "string": ("SET", "1" * 1_000_000),
    "fat": ("HSET", *[word for field in range(3) for word in (field, "1" * 1_000_000)]),
    "hash": ("HSET", *[word for member in MEMBERS for word in (member, member)]),
    "set": ("SADD", *MEMBERS),
    "zset": ("ZADD", *[word for member in MEMBERS for word in (member + 0.1, member)]),
    "vast": ("ZADD", *[word for member in MEMBERS for word in (f"{member}e300", member)]),
    "list": ("RPUSH", *MEMBERS),
}


def longest_stall(cluster: Cluster, client: Client, block: list[list[str]]) -> tuple[float, str]:
    """Sends the block, and times PINGs on another connection meanwhile."""
    replies: list[str] = []
    sender = threading.Thread(target=lambda: replies.append(brief(client.block(block))))
    sender.start()
    other, longest = cluster.client(timeout=30), 0.0
    while sender.is_alive():
        began = time.monotonic()
        other("PING")
        longest = max(longest, time.monotonic() - began)
        sender.join(0.02)
    other.close()
    return longest, replies[0]


def check() -> None:
    commands = [line.split() for line in COMMANDS.strip().replace("\n", ";").split(";")]
    kinds = [next(word for word in words if word in FILLS) for words in commands]
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client(timeout=30)
        keyed = {
            name.decode().upper() for name, _, flags, first, *_ in client("COMMAND") if first or "movablekeys" in flags
        }
        if untried := keyed - ELSEWHERE - {words[0] for words in commands}:
            raise SetUpFailed(f"this script lacks {sorted(untried)}")
        for number, kind in enumerate(kinds):
            client.insist(FILLS[kind][0], f"{{t}}{number}", *FILLS[kind][1:])
        client.close()
        cluster.restart()
        cluster.settle()
        for number, words in enumerate(commands):
            key, kind = f"{{t}}{number}", kinds[number]
            block = [[key if word in (kind, "@") else word for word in words]] * REPEATS
            for last in (
                ["LLEN", key],
                ["EVAL", "return redis.call('TYPE', KEYS[1])", "1", key],
                ["COPY", key, "{t}copy"],
            ):
                stall, reply = longest_stall(cluster, client, [*block, last])
                seen = f"a block of {words[0]} and then {last[0]}"
                require(cluster.processes[0].poll() is None, f"{seen} ended the node")
                require(stall < LONGEST_STALL, f"{seen} got {reply:.30}, and held its worker for {stall:.1f} s")


judge(check)
