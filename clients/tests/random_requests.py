"""Seeded commands, blocks, scripts and TXNs over every type, for the comparison with Redis."""

import itertools
from dataclasses import dataclass, field

# A word in capitals is sent as it is, `a|b` is a choice, and `Dealer.word` draws the rest. The first
# form of each type makes a key of that type.
FORMS = {
    "any": """DEL k; DEL k o; UNLINK k; EXISTS k o k; TOUCH k o; TYPE k; RENAME k o; RENAMENX k o; COPY k other
COPY k other REPLACE; COPY k other REPLACE; EXPIREAT k sec; EXPIREAT k sec when; PEXPIREAT k ms when when; PERSIST k
EXPIRE k 0|-5; EXPIRE k -1 when; EXPIRETIME k; PEXPIRETIME k; SET k v NX; SET k v XX KEEPTTL; MSETNX k v o v
MGET k o; MSET k v o v; KEYS glob; DBSIZE; SCAN 0 COUNT 999; SCAN 0 COUNT 999 TYPE SET|HASH|STRING|LIST|ZSET
RESTORE o 0 dump; RESTORE o 0|-1 dump REPLACE; RESTORE o 1|4000000000000 dump ABSTTL REPLACE; PUBLISH channel v""",
    "string": """SET k v; GET k; SET k v set set; SET k v EXAT sec; SET k v PXAT ms GET; SETNX k v; GETSET k v; GETDEL k
GETEX k; GETEX k PERSIST; GETEX k EXAT sec; APPEND k v; STRLEN k; SETRANGE k u v; GETRANGE|SUBSTR k r r
SETBIT k u 0|1; GETBIT k u; SET k i; SET k i; INCR|DECR k; INCRBY|DECRBY k i; INCRBY k i; INCRBYFLOAT k x""",
    "text": "SET k text; APPEND k text; LCS k string; LCS k string LEN|IDX; LCS k string IDX MINMATCHLEN u WITHMATCHLEN",
    "hash": """HSET k *fields; HSET k *fields; HSET|HMSET k m v; HSETNX k m v; HGET k m; HMGET k *members; HDEL k m
HDEL k *members; HDEL k *all; HLEN k; HEXISTS k m; HSTRLEN k m; HGETALL k; HKEYS k; HVALS k; HINCRBY k m i
HINCRBY k counter i; HINCRBYFLOAT k float x; HRANDFIELD k whole; HRANDFIELD k whole WITHVALUES
HSCAN k 0 COUNT 99999 MATCH glob""",
    "set": """SADD k *members; SADD k *members; SADD k m; SREM k m; SREM k *members; SREM k *all; SCARD k; SMEMBERS k
SISMEMBER k m; SMISMEMBER k *members; SMOVE k plain m; SPOP k whole; SRANDMEMBER k whole; SSCAN k 0 COUNT 99999
SUNION|SINTER|SDIFF k plain; SDIFF k plain plain; SINTERCARD 2 k plain LIMIT u
SUNIONSTORE|SINTERSTORE|SDIFFSTORE o k plain; SUNIONSTORE|SINTERSTORE|SDIFFSTORE k k plain
ZUNIONSTORE|ZINTERSTORE|ZDIFFSTORE o 2 k zset; ZINTER|ZUNION|ZDIFF 2 zset k WITHSCORES""",
    "zset": """ZADD k *scored; ZADD k *scored; ZADD k GT|LT|NX|XX CH *scored; ZADD k s m; ZADD k add add s m; ZINCRBY k s m
ZREM k m; ZREM k *members; ZREM k *all; ZCARD k; ZSCORE k m; ZMSCORE k *members; ZRANK|ZREVRANK k m; ZCOUNT k b b
ZRANGE k r r WITHSCORES; ZRANGE k r r REV; ZREVRANGE k r r; ZRANGE k b b BYSCORE LIMIT u r WITHSCORES
ZRANGE k b b BYSCORE REV LIMIT u n; ZRANGEBYSCORE|ZREVRANGEBYSCORE k b b LIMIT r r; ZRANGESTORE o k r r
ZRANGESTORE k k b b BYSCORE REV LIMIT u r; ZREMRANGEBYRANK k r r; ZREMRANGEBYSCORE k b b; ZPOPMIN|ZPOPMAX k
ZPOPMIN|ZPOPMAX k n; ZMPOP 2 zset k MIN|MAX COUNT n; BZPOPMIN|BZPOPMAX zset k 0.001; BZMPOP 0.001 2 k zset MIN|MAX
ZRANDMEMBER k whole; ZSCAN k 0 COUNT 99999 MATCH glob; ZUNIONSTORE|ZINTERSTORE o 2 k zset WEIGHTS s s
ZUNIONSTORE|ZINTERSTORE k 2 k zset AGGREGATE SUM|MIN|MAX; ZDIFFSTORE o 2 k zset
ZINTER|ZUNION|ZDIFF 2 k zset WITHSCORES; ZUNION|ZINTER 3 k zset plain WEIGHTS s s s WITHSCORES
ZINTERCARD 2 k zset LIMIT u""",
    # Redis gives a range of names no meaning unless all members have one score.
    "lex": """ZADD k *level; ZADD k 0 m; ZREM k *members; ZRANK|ZREVRANK k m; ZLEXCOUNT k l l; ZREMRANGEBYLEX k l l
ZRANGEBYLEX|ZREVRANGEBYLEX k l l LIMIT r r; ZRANGE k l l BYLEX; ZRANGE k l l BYLEX REV; ZRANGESTORE o k l l BYLEX""",
    "list": """LPUSH|RPUSH k *members; LPUSH|RPUSH k *members; LPUSH|RPUSH|LPUSHX|RPUSHX k v; LPOP|RPOP k; LPOP|RPOP k n
LLEN k; LINDEX k r; LRANGE k r r; LSET k r v; LSET k 0|-1 m; LTRIM k r r; LREM k 0|1|-1|2 m; LPOS k m
LINSERT k BEFORE|AFTER m v; LPOS k m RANK 1|-1|2 COUNT u MAXLEN u; LMOVE k list side side; RPOPLPUSH k list
LMPOP 2 list k side COUNT n; BLPOP|BRPOP list k 0.001; BLMOVE k list side side 0.001; BLMPOP 0.001 1 k side""",
    # Each is also a command of Redis.
    "clause": "SET k v; DEL k; GET string; HSET hash m v; HDEL hash m; HGET hash m; SADD plain m; SREM plain m;"
    "ZADD zset s m; ZINCRBY zset s m; ZREM zset m; ZSCORE zset m; EXPIREAT k sec; PERSIST k",
}
FORMS = {kind: [form.split() for form in text.replace("\n", ";").split(";")] for kind, text in FORMS.items()}
WORDS = {
    "add": "NX XX GT LT CH INCR",
    "glob": "* *1 ?*[0-4] [^p]* {*}? \\m*",
    "i": "0 1 1 7 -3 30 9223372036854775807",
    "ms": "4000000000000 4000000001499 4000000001500 9223372036854775807",
    "sec": "4000000000 4000000001 4000000002",
    "set": "NX XX GET GET KEEPTTL",
    "side": "LEFT RIGHT",
    "text": "abc bca cabbage",
    "when": "NX XX GT LT",
    # Two servers draw the same members only if they draw none or all.
    "whole": "0 99999 99999",
    "x": "1 0.5 -0.25 1e2 0.1",
}
NUMBERS = {"b", "i", "l", "n", "r", "s", "u", "x"}
KEYS_OF_TYPE = {"string": "string", "hash": "hash", "plain": "set", "zset": "zset", "list": "list"}
# These lie on either side of the sizes at which Redis or Tallyport changes its way of working.
SIZES = [3, 3, 3, 8, 8, 30, 140, 600, 1100, 2500, 9000]
LAYOUTS = [["{a}1", "{a}2", "{a}3", "{a}4"], ["a", "b", "c", "d", "e"], ["{a}1", "{a}2", "{a}3", "b", "c"]]
LISTINGS = {"H": ["HKEYS"], "S": ["SMEMBERS"], "Z": ["ZRANGE", "0", "-1"]}

# Its arguments are how it ends, its protocol, and for each call a manner, a count and so many words.
# Both the calls that it makes and their words can depend on earlier replies.
SCRIPT = """
local replies, at, last = {}, 3, 'none'
redis.setresp(tonumber(ARGV[2]))
while at <= #ARGV do
  local manner, count = ARGV[at], tonumber(ARGV[at + 1])
  local words, reply = {unpack(ARGV, at + 2, at + 1 + count)}, 'unseen'
  if words[count] == 'LAST' then words[count] = last end
  if manner == 'blind' then
    redis.call(unpack(words))
  elseif manner == 'caught' then
    reply = pcall(function() redis.call(unpack(words)) end) and 'unseen' or 'caught'
  elseif manner == 'pcall' then
    reply = redis.pcall(unpack(words))
  elseif manner == 'call' or last ~= 0 then
    reply = redis.call(unpack(words))
  end
  if reply ~= 'unseen' and (type(reply) == 'string' or type(reply) == 'number') then last = reply end
  replies[#replies + 1] = {reply}
  at = at + 2 + count
end
if ARGV[1] == 'raise' then error({err = 'RAISED here'}) end
return ARGV[1] == 'refuse' and redis.error_reply('REFUSED here') or replies"""


@dataclass
class Command:
    words: list[str]
    # Those of a script.
    calls: list["Command"] = field(default_factory=list)


@dataclass
class Request:
    """The form is `lone`, `block`, `block with ID`, `TXN`, or `watched` for a command after a WATCH."""

    form: str
    commands: list[Command]
    watched: list[str] = field(default_factory=list)


class Dealer:
    """Draws the requests of one round. It looks at Redis's data, so that most commands fit their keys."""

    def __init__(self, dice, redis):
        self.dice, self.redis, self.types, self.key = dice, redis, {}, None
        self.keys, self.size = dice.choice(LAYOUTS), dice.choice(SIZES)
        self.padding = dice.choice([0, 0, 0, 70] + [600] * (self.size < 1000))
        self.is_small = self.size * (10 + self.padding) < 5000
        self.spread = dice.choice([3, self.size, 100_000])
        every = ["string", "hash", "set", "zset", "list"]
        self.kinds = dice.choice([every] * 6 + [[kind] for kind in FORMS if kind not in ("any", "clause")])
        # LCS takes only short strings.
        self.lengths = [100] if self.kinds == ["text"] else [100, 4096, 4097, 9000]

    def member(self, number=None):
        number = self.dice.randrange(self.size) if number is None else number % self.size
        return "p" * self.padding * (number % 3 // 2) + f"m{number}"

    def amount(self):
        return self.dice.choice([1, 2, 3, self.dice.randint(1, self.size), self.size])

    def members(self):
        first, is_run = self.dice.randrange(self.size), self.dice.random() < 0.7
        return [self.member(first + at if is_run else None) for at in range(self.amount())]

    def score(self):
        if self.kinds == ["lex"]:
            return "0"
        if self.dice.random() < 0.04:
            return self.dice.choice(["inf", "-inf", "0x10", "1e-7", "1e300", "0.1"])
        return str(self.dice.randrange(-1, self.spread) / self.dice.choice([1, 1, 4]))

    def word(self, pattern, name):
        choice, size = self.dice.choice, self.size
        if pattern in WORDS:
            return [choice(WORDS[pattern].split())]
        if pattern in KEYS_OF_TYPE:
            fitting = [key for key in self.keys if self.types[key] in (KEYS_OF_TYPE[pattern], "none")]
            return [choice(fitting or self.keys)]
        if pattern == "*all":
            listing, *rest = LISTINGS[name[0]]
            names = self.redis([listing, self.key, *rest])
            return sorted(it[1:] for it in names[1:] if isinstance(names, list))[choice([0, 0, 1, 3]) :] or ["none"]
        makers = {
            "k": lambda: [self.key],
            "o": lambda: [choice(self.keys)],
            "other": lambda: [choice([key for key in self.keys if key != self.key])],
            "dump": lambda: [self.redis(["DUMP", self.key])[1:]],
            "v": lambda: [choice(["", "u", "7", "2.5", "sword", "LAST", "w" * choice(self.lengths)])],
            "m": lambda: [self.member()],
            "n": lambda: [str(self.amount())],
            "u": lambda: [str(choice([0, 0, 1, 5, 4095, self.dice.randrange(size)]))],
            "r": lambda: [str(choice([0, 0, 1, -1, -1, -2, 5, -5, self.dice.randint(-size, size)]))],
            "s": lambda: [self.score()],
            "b": lambda: [choice(["-inf", "+inf", self.score(), "(" + self.score()])],
            "l": lambda: [choice(["-", "+", "[" + self.member(), "(" + self.member()])],
            "*members": self.members,
            "*fields": lambda: [word for it in self.members() for word in (it, str(self.dice.randrange(99)))],
            "*scored": lambda: [word for it in self.members() for word in (self.score(), it)],
            "*level": lambda: [word for it in self.members() for word in ("0", it)],
        }
        return makers[pattern]() if pattern in makers else [choice(pattern.split("|"))]

    def command(self, kind=None, slips=0):
        """A bad argument is refused whatever its key holds, so only a command whose key fits it may have one."""
        dice = self.dice
        self.key = self.key if dice.random() < 0.6 else dice.choice(self.keys)
        held = self.types[self.key]
        held = self.kinds[0] if (held, *self.kinds) in (("string", "text"), ("zset", "lex")) else held
        if kind or dice.random() < 0.2:
            form = dice.choice(FORMS[kind or "any"])
        elif held == "none" or dice.random() < 0.03:
            kind = dice.choice(self.kinds)
            form = FORMS[kind][0] if dice.random() < 0.6 else dice.choice(FORMS[kind])
            if held == "none":
                self.types[self.key] = {"text": "string", "lex": "zset"}.get(kind, kind)
        else:
            form = dice.choice(FORMS[held])
            if numbers := [at for at, pattern in enumerate(form) if pattern in NUMBERS and dice.random() < slips]:
                form = [*form[: numbers[0]], "z|-1|1.5|nan|", *form[numbers[0] + 1 :]]
        words = [word for pattern in form for word in self.word(pattern, form[0])]
        # Redis may have had nothing to dump.
        return self.command() if words[0] == "RESTORE" and len(words[3]) < 2 else Command(words)

    def script(self, has_ids):
        """In a pipeline, only its declared keys order it with the commands that have IDs."""
        choice = self.dice.choice
        # Redis 7.0 lets no script call a blocking pop.
        allowed = (it for it in iter(self.command, None) if not it.words[0].startswith("B"))
        calls = list(itertools.islice(allowed, self.dice.randint(1, 6)))
        keys = self.keys if has_ids else choice([self.keys, self.keys, self.keys[:3], self.keys[:1], []])
        words = ["EVAL", SCRIPT, str(len(keys)), *keys, choice(["reply"] * 18 + ["raise", "refuse"]), choice("2223")]
        for call in calls:
            words += [choice(["call", "pcall", "blind", "caught", "unless 0"]), str(len(call.words)), *call.words]
        return Command(words, calls)

    def request(self, has_ids):
        dice = self.dice
        self.types = {key: self.redis(["TYPE", key])[1:] for key in self.keys}
        self.key = dice.choice(self.keys)
        form = dice.choice(["lone", "lone", "block"] + ["block with ID", "TXN"] * has_ids)
        if dice.random() < 0.1:
            return Request("watched", [self.command()], [dice.choice([self.key, *self.keys])])
        kind, scripted = "clause" if form == "TXN" else None, 0.4 if form == "lone" else 0.2
        # A script could not go through the largest keys.
        scripted *= self.size < max(SIZES)
        count = 1 if form == "lone" else dice.randint(1, 6)
        slips = 0.1 * (count == 1 and form != "TXN")
        draws = (dice.random() for _ in range(count))
        return Request(form, [self.script(has_ids) if it < scripted else self.command(kind, slips) for it in draws])
