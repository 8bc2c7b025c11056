"""Sends the same seeded requests to a real Redis and to a cluster, and compares every reply and the data.

SEEDS, such as `1000-5000`, chooses other rounds. All that may differ is in docs/reference, and is named here.
"""

import itertools
import os
import random
import socket
import time

import pytest

from random_requests import Command, Dealer, Request
from rig import PATIENCE, Cluster, start_redis

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-60").split("-"))
PIPELINES = 25
TRIES = 8
UNORDERED = {"HKEYS", "HVALS", "SMEMBERS", "SPOP", "SRANDMEMBER", "SUNION", "SINTER", "SDIFF", "KEYS"}
UNORDERED |= {"HRANDFIELD", "ZRANDMEMBER", "SCAN", "SSCAN"}
READING_CLAUSES = {"GET", "HGET", "ZSCORE", "EVAL"}
WHOLE = {"+hash": ["HGETALL"], "+set": ["SMEMBERS"], "+zset": ["ZRANGE", "0", "-1", "WITHSCORES"]}
WHOLE |= {"+list": ["LRANGE", "0", "-1"]}
# A script may do only so much, and a transaction with an ID may return only so much.
MAX_SCRIPTED_WORDS, MAX_BYTES_UNDER_ID = 1500, 30_000
COUNT_ALL_THEY_READ = {"HKEYS", "HVALS", "HRANDFIELD", "HSCAN", "SSCAN", "ZSCAN", "SINTER", "SINTERCARD", "SUNION"}
COUNT_ALL_THEY_READ |= {"SDIFF", "ZINTER", "ZINTERCARD", "ZUNION", "ZDIFF"}
TOO_SLOW = "-ERR script used too much CPU"
NOT_FINAL = ("-UNAVAILABLE", "-OVERLOADED", "-UNKNOWN", TOO_SLOW)
IDS = itertools.count()


class Server:
    """A reply is text that begins with its RESP type, or a list of that type and its parts."""

    def __init__(self, stack, port):
        connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = stack.enter_context(connection.makefile("rwb"))

    def __call__(self, *commands):
        return self.pipeline(commands)[-1]

    def pipeline(self, commands):
        for words in commands:
            bulks = "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
            self.stream.write(f"*{len(words)}\r\n{bulks}".encode("latin-1"))
        self.stream.flush()
        return [self.reply() for _ in commands]

    def reply(self):
        line = self.stream.readline().decode("latin-1").rstrip("\r\n")
        if line[0] in "+-:_,#":
            return line
        if line[1:] == "-1":
            return "_" + line[0]
        if line[0] == "$":
            return "$" + self.stream.read(int(line[1:]) + 2)[:-2].decode("latin-1")
        return [line[0]] + [self.reply() for _ in range(int(line[1:]) * (1 + (line[0] == "%")))]


class NotFinal(Exception):
    """The cluster was busy, so the round begins again."""


def is_error(reply):
    return isinstance(reply, str) and reply.startswith("-")


def leaves(reply):
    return [reply] if isinstance(reply, str) else [leaf for part in reply[1:] for leaf in leaves(part)]


def brief(thing):
    if isinstance(thing, str):
        return repr(thing if len(thing) < 40 or is_error(thing) else f"{thing[:8]}..{thing[-8:]}")
    return "[" + " ".join(map(brief, thing[:14])) + (f" ..{len(thing)}]" if len(thing) > 14 else "]")


def describe(command):
    return f"\n    {brief(command.words)}" + "".join(f"\n      calls {brief(call.words)}" for call in command.calls)


def canonical(command, reply):
    """Redis promises no order for fields, members or keys, and keeps the sign of a zero score only in large sets."""
    name = command.words[0]
    if isinstance(reply, str):
        return reply[0] + "0" if "Z" in name and reply[1:] == "-0" else reply
    if command.calls and len(reply) == 1 + len(command.calls):
        return [[canonical(call, it) for it in one[1:]] for call, one in zip(command.calls, reply[1:], strict=True)]
    head, parts = reply[:1], reply[1:]
    if name.endswith("SCAN"):
        head, parts = reply[:2], reply[2][1:]
    if "Z" in name:
        parts = [canonical(Command(["Z"]), part) for part in parts]
    if name in ("HGETALL", "HSCAN", "ZSCAN") or "WITHVALUES" in command.words and isinstance(reply[-1], str):
        return head + sorted(zip(parts[::2], parts[1::2], strict=True))
    return head + (sorted(parts) if name in UNORDERED else parts)


def outcome(request, reply):
    """What two servers must agree on, from the reply to a lone command or to a block without an ID."""
    if request.form == "lone":
        return canonical(request.commands[0], reply)
    if request.form == "watched":
        return reply
    if is_error(reply) or any(map(is_error, reply[1:])):
        return "aborted"
    pairs = zip(request.commands, reply[1:], strict=True)
    if request.form == "TXN":
        # Its ZSCORE gives a string, even in RESP3.
        pairs = [(it, part.replace(",", "$") if it.words[0] == "ZSCORE" else part) for it, part in pairs]
        pairs = [(it, part) for it, part in pairs if it.words[0] in READING_CLAUSES]
    return [canonical(it, part) for it, part in pairs]


def as_block(request):
    commands = [command.words for command in request.commands]
    if request.form == "watched":
        return [["WATCH", *request.watched], *commands, ["MULTI"], ["PING"], ["EXEC"]]
    return commands if request.form == "lone" else [["MULTI"], *commands, ["EXEC"]]


def ask_redis(redis, request, dealer):
    """The outcome that the cluster must give, or None for a request that might pass one of its limits.

    Redis keeps the writes of a block or a script that fails, so here they are undone from a copy."""
    redis(["SELECT", "1"], ["FLUSHDB"], ["SELECT", "0"], *(["COPY", key, key, "DB", "1"] for key in dealer.keys))
    reply = redis(*as_block(request))
    scripts = [command for command in request.commands if command.calls]
    is_large = bool(scripts) and len(leaves(reply)) + sum(len(it.words) for it in scripts) > MAX_SCRIPTED_WORDS
    if request.form in ("TXN", "block with ID"):
        is_large |= len(str(reply)) > MAX_BYTES_UNDER_ID
        is_large |= not dealer.is_small and any(it.words[0] in COUNT_ALL_THEY_READ for it in request.commands)
    expected = outcome(request, reply)
    if is_large or expected == "aborted" or scripts and is_error(reply) and reply != "-REFUSED here":
        redis(["SWAPDB", "0", "1"])
    return None if is_large else expected


def for_cluster(request, keys, dice):
    new_id = f"{dice.choice(keys)}:{next(IDS)}"
    if request.form == "TXN":
        words = ["TXN", new_id]
        for command in request.commands:
            at = 3 + int(command.words[2]) if command.calls else len(command.words)
            words += command.words[:at] + [str(len(command.words) - at)] * bool(command.calls) + command.words[at:]
        return [words]
    first, *rest = as_block(request)
    return [first, *[["TXID", new_id]] * (request.form == "block with ID"), *rest]


def from_cluster(request, reply):
    if is_error(reply) and request.form != "lone":
        return "aborted" if reply.startswith("-EXECABORT") else reply
    if request.form == "TXN":
        if reply[1][1:] == "aborted":
            return "aborted"
        reads = [command for command in request.commands if command.words[0] in READING_CLAUSES]
        return [canonical(it, part) for it, part in zip(reads, reply[2][1:], strict=True)]
    return outcome(request, reply[:1] + reply[2:] if request.form == "block with ID" else reply)


def compare(node, pairs, keys, dice):
    batches = [for_cluster(request, keys, dice) for request, _ in pairs]
    replies = node.pipeline([words for batch in batches for words in batch])
    sent = "".join(f"\n  {it.form} {it.watched}" + "".join(map(describe, it.commands)) for it, _ in pairs)
    if refusals := [reply for reply in replies if is_error(reply) and reply.startswith(NOT_FINAL)]:
        raise NotFinal(refusals[0] + sent)
    for (request, expected), end in zip(pairs, itertools.accumulate(map(len, batches)), strict=True):
        if from_cluster(request, reply := replies[end - 1]) != expected:
            pytest.fail(f"{sent}\nThe {request.form} got {brief(reply)}\nand Redis gave {brief(expected)}", False)


def play(seed, redis, nodes):
    dice = random.Random(seed)
    dealer, protocol = Dealer(dice, redis), dice.choice("23")
    for server in redis, *nodes:
        server(["HELLO", protocol])
    redis(["FLUSHALL"])
    compare(nodes[0], [(Request("lone", [Command(["FLUSHALL"])]), "+OK")], dealer.keys, dice)
    for number in range(1, PIPELINES + 1):
        has_ids = dice.random() < 0.5
        requests = (dealer.request(has_ids) for _ in range(dice.choice([1, 1, 2, 6])))
        pairs = [(request, ask_redis(redis, request, dealer)) for request in requests]
        try:
            compare(dice.choice(nodes), [pair for pair in pairs if pair[1] is not None], dealer.keys, dice)
        except NotFinal as refusal:
            # Whether a script gets through large keys in its 5 ms depends on the machine.
            if dealer.is_small or not str(refusal).startswith(TOO_SLOW):
                raise
            return
        if number % 5 == 0:
            reads = [["KEYS", "*"]]
            for key in dealer.keys:
                name, *rest = WHOLE.get(redis(["TYPE", key]), ["GET"])
                reads += [["TYPE", key], ["PEXPIRETIME", key], [name, key, *rest]]
            data = Request("block", list(map(Command, reads)))
            compare(dice.choice(nodes), [(data, outcome(data, redis(*as_block(data))))], dealer.keys, dice)


@pytest.fixture(scope="module")
def servers():
    with Cluster(shards=6) as cluster:
        start_redis(cluster, cluster.spare_port)
        yield Server(cluster, cluster.spare_port), [Server(cluster, port) for port in cluster.ports]


def insist(attempt):
    for _ in range(TRIES - 1):
        try:
            return attempt()
        except NotFinal as refusal:
            # A write whose outcome is unknown cannot commit once it is 4 seconds old.
            print(refusal)
            time.sleep(5)
    return attempt()


def test_restoring_a_key_whose_time_has_passed_breaks_no_watch(servers):
    redis, nodes = servers
    dumped = redis(["SET", "gone", "1"], ["DUMP", "gone"])[1:]
    request = Request("watched", [Command(["RESTORE", "gone", "1", dumped, "ABSTTL"])], ["gone"])
    expected = redis(["DEL", "gone"], *as_block(request))
    insist(lambda: compare(nodes[0], [(request, expected)], ["gone"], random))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_random_requests_get_the_replies_and_leave_the_data_that_they_do_in_redis(servers, seed):
    insist(lambda: play(seed, *servers))
