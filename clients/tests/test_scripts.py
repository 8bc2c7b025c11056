"""Scripts on a running cluster, through an unmodified redis-py."""

import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from redis import Redis
from redis.exceptions import AuthenticationError, ExecAbortError, NoPermissionError, NoScriptError, ResponseError

from rig import BINARY, Cluster, eventually

PAY = """
local left = redis.call('DECRBY', KEYS[1], ARGV[1])
redis.call('INCRBY', KEYS[2] or ARGV[2], ARGV[1])
if left < 0 then error('too poor by ' .. -left) end
return left"""


@pytest.fixture(params=["leader", "session", "undeclared"])
def pay(request):
    """Two wallets, and the words after EVAL that pay from one to the other by each of a script's routes."""
    ann = f"{{ann}}{request.node.name}"
    bob = f"{{ann}}{request.node.name}-2" if request.param == "leader" else f"{{bob}}{request.node.name}"
    if request.param == "undeclared":
        return ann, bob, lambda amount: (1, ann, amount, bob)
    return ann, bob, lambda amount: (2, ann, bob, amount)


def node(cluster, number, **options):
    return Redis(port=cluster.ports[number], decode_responses=True, **options)


def block(redis, *commands):
    pipe = redis.pipeline()
    for command in commands:
        pipe.execute_command(*command)
    return pipe.execute()


def test_an_error_undoes_all_of_a_script(cluster, pay):
    redis, (ann, bob, words) = cluster.redis, pay
    redis.set(ann, 100)
    assert redis.eval(PAY, *words(30)) == 70
    with pytest.raises(ResponseError, match=r"^user_script:4: too poor by 10 script: \w{40}, on @user_script:4\.$"):
        redis.eval(PAY, *words(80))
    assert redis.mget(ann, bob) == ["70", "30"]
    redis.set(bob, "words")
    with pytest.raises(ResponseError, match="not an integer"):
        redis.eval(PAY, *words(1))
    assert redis.get(ann) == "70"


def test_under_an_id_a_script_runs_once_and_a_resend_gets_its_first_reply(cluster, pay):
    redis, other, (ann, bob, words) = cluster.redis, node(cluster, 1), pay
    redis.set(ann, 100)
    source = f"{PAY} -- {ann}"
    sha = redis.register_script(source).sha
    with pytest.raises(NoScriptError):
        block(redis, ("TXID", f"{ann}1"), ("EVALSHA", sha, *words(30)))
    assert block(redis, ("TXID", f"{ann}1"), ("EVAL", source, *words(30))) == ["OK", 70]
    assert block(other, ("TXID", f"{ann}1"), ("EVALSHA", sha.upper(), *words(30))) == ["OK", 70]
    assert other.execute_command("OUTCOME", f"{ann}1") == ["committed", ["OK", 70]]
    with pytest.raises(ResponseError, match="IDREUSED"):
        block(other, ("TXID", f"{ann}1"), ("EVALSHA", sha, *words(31)))
    for client in redis, other:
        with pytest.raises(ExecAbortError, match="command 2: ERR user_script:4: too poor by 10 "):
            block(client, ("TXID", f"{ann}2"), ("EVALSHA", sha, *words(80)))
        redis.incrby(ann, 1000)
    assert redis.mget(ann, bob) == ["2070", "30"]


def test_racing_scripts_never_overdraw_and_each_sees_the_last(cluster, pay):
    ann, bob, words = pay
    cluster.redis.set(ann, 200)

    def spend(number):
        redis, seen = node(cluster, number % 3), []
        while True:
            try:
                seen.append(redis.eval(PAY, *words(1)))
            except ResponseError as error:
                if "too poor by 1 " in str(error):
                    return seen
                assert str(error).startswith("OVERLOADED")

    with ThreadPoolExecutor(24) as pool:
        assert sorted(left for seen in pool.map(spend, range(24)) for left in seen) == list(range(200))
    assert cluster.redis.mget(ann, bob) == ["0", "200"]


def test_a_pipeline_of_scripts_keeps_its_order_and_one_error_harms_no_other(cluster, pay):
    ann, bob, words = pay
    pipe = cluster.redis.pipeline(transaction=False).set(ann, 60)
    for _ in range(30):
        pipe.eval(PAY, *words(1)).eval(PAY, *words(1)).get(bob).eval(PAY, *words(99))
    replies = [None if isinstance(it, ResponseError) else it for it in pipe.execute(raise_on_error=False)[1:]]
    assert replies == [it for paid in range(2, 62, 2) for it in (61 - paid, 60 - paid, str(paid), None)]


def test_a_script_in_a_block_sees_earlier_commands_and_later_ones_see_it(cluster, pay):
    ann, bob, words = pay
    commands = [("SET", ann, 9), ("EVAL", PAY, *words(4)), ("COPY", bob, f"{bob}copy"), ("EVAL", PAY, *words(1))]
    assert block(cluster.redis, *commands, ("MGET", bob, f"{bob}copy")) == [True, 5, True, 4, ["5", "4"]]


def test_a_txn_holds_a_script_beside_clauses_on_other_shards(cluster, pay):
    redis, (ann, bob, words) = cluster.redis, pay
    fees = f"{{cat}}{ann[5:]}"

    def txn(number, amount):
        count, *rest = words(amount)
        script = ("EVAL", PAY, count, *rest[:count], len(rest) - count, *rest[count:])
        return redis.execute_command("TXN", f"{fees}{number}", "ADD", fees, 1, *script, "IF", fees, "LE", 1, "GET", ann)

    redis.set(ann, 10)
    assert txn(1, 11) == ["aborted", "error", 2]
    assert txn(2, 3) == txn(2, 3) == ["committed", [7, "7"]]
    assert txn(3, 3) == ["aborted", "guard", 3]
    assert redis.mget(ann, bob, fees) == ["7", "3", "1"]


def test_a_guard_sees_what_an_earlier_script_wrote_to_an_undeclared_key(cluster):
    for number in range(20):
        key = f"undeclared:{number}"
        script = ("EVAL", "return redis.call('INCR', ARGV[1])", 1, "declared", 1, key)
        assert node(cluster, 0).execute_command("TXN", key, *script, "IF", key, "EXISTS") == ["committed", [1]]


def test_a_returned_error_keeps_a_lone_scripts_writes_and_fails_a_block(cluster):
    source = "redis.call('INCR', KEYS[1]) return redis.error_reply('LIMIT reached')"
    with pytest.raises(ResponseError, match="^LIMIT reached$"):
        cluster.redis.eval(source, 1, "returned")
    with pytest.raises(ExecAbortError, match="LIMIT reached"):
        block(cluster.redis, ("INCR", "returned"), ("EVAL", source, 1, "returned"))
    assert cluster.redis.get("returned") == "1"


COMMANDS = """GET K; SET K N; SET K M NX GET; DEL K L; INCRBY K N; INCRBYFLOAT K 0.5; APPEND K M; MGET K L; MSETNX K N L N
TYPE K; RENAME K L; COPY K L REPLACE; PEXPIREAT K 99999999999999; PEXPIRETIME K; PERSIST K; HSET K M N; HGET K M; HDEL K M
HINCRBY K M N; HLEN K; HGETALL K; SADD K M N; SREM K M; SMOVE K L M; SCARD K; SINTERCARD 2 K L; SUNIONSTORE K K L
ZADD K N M; ZPOPMIN K; ZRANK K M; ZRANGE K 0 3 WITHSCORES; ZINCRBY K N M; ZUNIONSTORE K 2 K L; ZMPOP 2 K L MAX"""
EACH = """
local replies = {}
for place, words in ipairs(cjson.decode(ARGV[1])) do
  local reply = redis.pcall(unpack(words))
  replies[place] = type(reply) == 'table' and reply.err and 'failed' or reply
end
return replies"""


@pytest.mark.parametrize("size", [0, 1500])
def test_commands_do_the_same_in_a_script_by_either_route_as_outside_one(cluster, size):
    redis, rng = node(cluster, 0, protocol=2), random.Random(size)
    redis.response_callbacks.clear()
    routes = {"plain": "aaaa", "leader": "aaaa", "session": "abcd"}
    keys = {route: [f"{{{tag}}}{route}-{size}-{place}" for place, tag in enumerate(tags)] for route, tags in routes.items()}
    for hash_, set_, sorted_set, _ in keys.values() if size else ():
        redis.hset(hash_, mapping={f"m{it}": it for it in range(size)})
        redis.sadd(set_, *(f"m{it}" for it in range(size)))
        redis.zadd(sorted_set, {f"m{it}": it for it in range(size)})

    def plain(words):
        try:
            return redis.execute_command(*words)
        except ResponseError:
            return "failed"

    forms = COMMANDS.replace("\n", "; ").split("; ")
    forms = [it for it in forms if not size or not it.startswith(("RENAME", "COPY", "SUNION", "ZUNION", "SINTER", "HGETALL"))]
    for _ in range(150):
        drawn = [(rng.choice(forms), rng.sample(range(4), 2), rng.randrange(4), rng.randrange(5)) for _ in range(rng.randint(1, 5))]
        replies = []
        for route, own in keys.items():
            commands = [
                [{"K": own[k], "L": own[other], "M": f"m{member}", "N": str(number)}.get(word, word) for word in form.split()]
                for form, (k, other), member, number in drawn
            ]
            got = map(plain, commands) if route == "plain" else redis.eval(EACH, 4, *own, str(commands).replace("'", '"'))
            replies.append([[it[0][-1], it[1]] if isinstance(it, list) and it[:1] and it[0] in own else it for it in got])
        assert replies[0] == replies[1] == replies[2], drawn


@pytest.mark.parametrize("other", ["{ann}drawn", "{bob}drawn"])
@pytest.mark.parametrize("size", [5, 3000])
def test_a_script_moves_exactly_the_members_that_it_pops(cluster, other, size):
    redis = cluster.redis
    redis.delete("{ann}pool", other)
    redis.sadd("{ann}pool", *range(size))
    source = "local all = redis.call('SPOP', KEYS[1], 3) redis.call('SADD', KEYS[2], unpack(all)) return all"
    popped = set(redis.eval(source, 2, "{ann}pool", other))
    assert len(popped) == 3 and redis.smembers(other) == popped
    assert redis.smembers("{ann}pool") == set(map(str, range(size))) - popped


def test_a_script_can_list_keys_and_delete_them(cluster):
    cluster.redis.mset({f"cache:{it}": it for it in range(20)})
    source = "redis.call('SET', 'cache:new', 1) return redis.call('DEL', unpack(redis.call('KEYS', ARGV[1])))"
    assert cluster.redis.eval(source, 0, "cache:*") == 21
    assert cluster.redis.keys("cache:*") == []


@pytest.mark.parametrize("keys", [(), ("{ann}spin",), ("{ann}spin", "{bob}spin")])
@pytest.mark.parametrize("rest", ["while true do end", "string.rep('a', 150):find('.-.-.-.-.-.-b')", "string.rep('x', 1e8)"])
def test_a_script_past_its_limits_has_no_effect(cluster, keys, rest):
    with pytest.raises(ResponseError, match="too much .* had no effect: the limit is"):
        cluster.redis.eval(f"redis.call('SET', '{{ann}}spin', 1) {rest}", len(keys), *keys)
    assert cluster.redis.get("{ann}spin") is None


def test_a_read_only_script_cannot_write_and_reads_a_pinned_snapshot(cluster):
    redis = node(cluster, 1, single_connection_client=True)
    for command, source in ("EVAL_RO", ""), ("EVAL", "#!lua flags=no-writes\n"):
        with pytest.raises(ResponseError, match="not allowed from read-only scripts"):
            redis.execute_command(command, source + "redis.call('DEL', KEYS[1])", 1, "pinned")
    redis.set("pinned", "old")
    redis.execute_command("SNAPSHOT", "BEGIN")
    cluster.redis.set("pinned", "new")
    assert redis.eval_ro("return redis.call('GET', KEYS[1])", 1, "pinned") == "old"
    redis.execute_command("SNAPSHOT", "END")


def test_rights_are_checked_on_every_call(own_cluster):
    admin = own_cluster.redis
    admin.mset({"{ann}secret": 1, "{bob}secret": 1, "{ann}visible": 7})
    admin.execute_command("ACL", "SETUSER", "game", "on", ">sesame-sesame", "+@read", "+@write", "~*own", "%R~*visible", "%W~*drop")
    game = node(own_cluster, 1, username="game", password="sesame-sesame")

    def is_known():
        with suppress(AuthenticationError):
            return game.ping()

    eventually(is_known)
    for keys in ("{ann}own",), ("{ann}own", "{bob}own"):
        call = ("return redis.call(unpack(ARGV))", len(keys), *keys)
        for words in "GET {ann}secret", "GET {bob}secret", "DEL {ann}visible", "GET {ann}drop", "COPY {ann}secret {ann}own", "KEYS *":
            with pytest.raises(NoPermissionError):
                game.eval(*call, *words.split())
        source = "redis.call('SET', '{ann}drop', redis.call('GET', '{ann}visible')) return redis.call('INCR', KEYS[1])"
        assert game.eval(source, len(keys), *keys) == len(keys)
    assert admin.mget("{ann}visible", "{ann}drop") == ["7", "7"]
    with pytest.raises(NoPermissionError):
        game.script_flush()


def test_a_loaded_script_is_known_to_every_node_until_it_is_flushed(own_cluster, tmp_path):
    cluster, redis = own_cluster, own_cluster.redis
    for _ in range(5):
        gone = redis.script_load("return 'gone'")
        redis.script_flush()
    loaded, sent = redis.script_load("return 'loaded'"), redis.register_script("return 'sent'")
    assert redis.eval(sent.script, 0) == "sent"
    assert redis.dbsize() == 0 and redis.flushall()
    for number in range(3):
        cluster.kill(number)
    for number in range(3):
        cluster.restart(number)
    eventually(cluster.is_healthy)
    subprocess.run([BINARY, "backup", "--host", f"127.0.0.1:{cluster.ports[0]}", "--to", tmp_path / "copy"], check=True)
    with Cluster() as restored:
        subprocess.run([BINARY, "restore", "--host", f"127.0.0.1:{restored.ports[0]}", "--from", tmp_path / "copy"], check=True)
        for client in node(cluster, 1), node(cluster, 2), restored.redis:
            assert [client.evalsha(sha, 0) for sha in (loaded, sent.sha)] == ["loaded", "sent"]
            assert client.script_exists(gone, loaded, "nonsense") == [False, True, False]


def test_a_block_reports_the_first_script_that_fails_and_none_that_fails_through_it(cluster):
    first = "redis.call('SET', KEYS[2], 1) error('first' .. string.rep('!', 500))"
    second = "if not redis.call('GET', KEYS[1]) then error('second') end"
    for number in range(40):
        keys = f"stops:{number}", f"follows:{number}"
        with pytest.raises(ExecAbortError, match=r"command 1: .*first"):
            block(cluster.redis, ("EVAL", first, 2, *keys), ("EVAL", second, 1, keys[1]))
