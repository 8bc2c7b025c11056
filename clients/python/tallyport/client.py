"""Talks to whichever node answers. A command is sent again only if that is harmless."""

from __future__ import annotations

import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise

import redis
from redis.backoff import NoBackoff
from redis.client import NEVER_DECODE
from redis.retry import Retry

from .calls import Calls
from .failover import NodeSelector
from .identity import ClusterIdentity
from .retry import RetryBudget, pauses
from .shared import SharedRedis, first_word
from .slot_map import SlotMap
from .transaction import Outcome, Transaction, Value

NOT_FINAL = ("UNAVAILABLE ", "OVERLOADED ", "UNKNOWN ")
UNREACHABLE = (redis.ConnectionError, redis.TimeoutError)
# A node that is cut off may not know a new password, so up to this many are asked.
MAX_LOGINS = 5
# A longer wait for the change feed could make a healthy node look frozen.
MAX_BLOCK_MS = 2000
DEFAULTS = {
    "socket_connect_timeout": 1,
    # A node that is running answers within 3 seconds.
    "socket_timeout": 5,
    # Left to itself, redis-py resends every command, with or without an ID, to the same node.
    "retry": Retry(NoBackoff(), 0),
    # Each thread needs a connection to each node. A pool that has run out raises a ConnectionError,
    # which would make a healthy node look unreachable.
    "max_connections": 2**31,
}


class Unsettled(redis.RedisError):
    """No final answer came in time. Run the same transaction again, or ask for its outcome."""


class Client:
    """A client for one cluster, which threads may share. It connects when it is first used.

    `hosts` are the "HOST:PORT" client addresses of any of the nodes, and are tried in order.
    `patience` is how many seconds to go on resending. The client's threads share one
    `retry_budget`, which may be given so that several clients share it. With `routed`, the hosts
    are cluster-mode ports, from which the client learns the other nodes, and each request goes
    straight to the leader of its ID or first key. Other options, such as
    `username`, `password`, `ssl` and `decode_responses`, are passed to `redis.Redis`.
    """

    def __init__(
        self,
        hosts: Iterable[str],
        patience: float = 30,
        retry_budget: RetryBudget | None = None,
        routed: bool = False,
        **options,
    ):
        hosts = list(hosts)
        addresses = [host.rpartition(":") for host in hosts]
        if not addresses or not all(host and port.isdigit() for host, _, port in addresses):
            raise ValueError('hosts is a list of at least one "HOST:PORT"')
        self._options = DEFAULTS | options
        if routed or len(hosts) > 1:
            self._options["redis_connect_func"] = checking_cluster(options.get("redis_connect_func"))
        self._hosts: list[str] = []
        self._nodes: list[redis.Redis] = []
        self._numbers: dict[str, int] = {}
        self._adding = threading.Lock()
        self._calls = Calls()
        self._selector = NodeSelector()
        for host in hosts:
            self._number_of(host)
        self._slot_map = SlotMap() if routed else None
        self._encoder = self._nodes[0].get_encoder()
        self._patience = patience
        self._retry_budget = retry_budget or RetryBudget()

    @property
    def host(self) -> str:
        """The node in use, to which first copies go unless they are routed."""
        return self._hosts[self._selector.preferred]

    @property
    def redis(self) -> redis.Redis:
        """redis-py's client for the node in use, for other commands. It never resends.

        Like `insist`, it refuses a command that would change a pooled connection, such as SNAPSHOT.
        """
        return self._nodes[self._selector.preferred]

    def run(self, transaction: Transaction) -> Outcome:
        """Runs a transaction exactly once, however often it has to be sent."""
        return Outcome.from_reply(self._ask_outcome(*transaction.command()))

    def outcome(self, id: str) -> Outcome:
        """The final outcome of an ID. One that has none yet is fenced, and can then never commit."""
        return Outcome.from_reply(self._ask_outcome("OUTCOME", id))

    def peek(self, id: str) -> Outcome | None:
        """The outcome of an ID if it has one. It fences nothing, so after None it may yet commit."""
        reply = self._ask_outcome("PEEK", id)
        return reply and Outcome.from_reply(reply)

    def insist(self, *command: Value):
        """Sends a command that is harmless to repeat, such as a read, until its answer is final."""
        return self._send_until_final(self._shorten_wait(command))

    def _shorten_wait(self, command: Sequence[Value]) -> Sequence[Value]:
        if first_word(command[0]) != "CHANGES":
            return command
        words = [bytes(self._encoder.encode(word)) for word in command]
        for at, (word, wait) in enumerate(pairwise(words), 1):
            if word.upper() == b"BLOCK" and wait.isdigit() and not 0 < int(wait) <= MAX_BLOCK_MS:
                command = (*command[:at], MAX_BLOCK_MS, *command[at + 1 :])
        return command

    def _ask_outcome(self, *command: Value):
        """A value that cannot be decoded must not hide a commit, so it stays as bytes."""

        def decode(reply):
            if isinstance(reply, list):
                return list(map(decode, reply))
            if isinstance(reply, dict):
                return {decode(name): decode(value) for name, value in reply.items()}
            with suppress(UnicodeDecodeError):
                return self._encoder.decode(reply)
            return reply

        return decode(self._send_until_final(command, **{NEVER_DECODE: True}))

    def _send_until_final(self, command: Sequence[Value], **options):
        with self._calls.counting():
            return self._send_and_resend(command, **options)

    def _send_and_resend(self, command: Sequence[Value], **options):
        deadline, backoff = time.monotonic() + self._patience, pauses()
        node, first_failed_at = self._first_node(command), None
        may_have_run, has_token, refused_logins = False, False, 0
        while True:
            try:
                reply = self._nodes[node].execute_command(*command, **options)
                self._selector.note_served(node, first_failed_at)
                self._retry_budget.deposit(has_token)
                self._refresh_slot_map(node)
                return reply
            except redis.RedisError as error:
                # redis-py counts a wrong password as a connection error.
                is_login = isinstance(error, redis.AuthenticationError)
                is_unreachable = isinstance(error, UNREACHABLE) and not is_login
                refused_logins += is_login
                if is_unreachable or str(error).startswith(NOT_FINAL):
                    may_have_run = True
                elif not is_login or refused_logins >= min(MAX_LOGINS, len(self._nodes)):
                    if may_have_run and concerns_one_copy(error):
                        raise Unsettled(f"no final answer to {command[0]}: {error}") from error
                    self._retry_budget.deposit(has_token)
                    raise
                first_failed_at = first_failed_at or time.monotonic()
                if self._slot_map:
                    self._slot_map.is_stale = True
                if is_unreachable:
                    self._selector.note_unreachable(node)
                node = self._selector.after(node)
                # A move from a failed node to a working one adds no load, so it need not queue for a token.
                has_token = not is_login and (not is_unreachable or self._selector.has_just_failed(node))
                if not is_login and not self._wait_to_resend(backoff, deadline, has_token):
                    raise Unsettled(f"no final answer to {command[0]}: {error}") from error

    def _first_node(self, command: tuple[Value, ...]) -> int:
        is_routed = self._slot_map and len(command) > 1
        return self._selector.first(self._slot_map.leader(self._encoder.encode(command[1])) if is_routed else None)

    def _refresh_slot_map(self, node: int) -> None:
        """Asks the node that has just answered, which is the likeliest to be alive."""
        if not (self._slot_map and self._slot_map.begin_refresh()):
            return
        with suppress(redis.RedisError):
            leaders = []
            for _, last, (host, port, *_), *_ in self._nodes[node].execute_command("CLUSTER", "SLOTS"):
                host = host.decode() if isinstance(host, bytes) else host
                leaders.append((last, self._number_of(f"[{host}]:{port}" if ":" in host else f"{host}:{port}")))
            self._slot_map.adopt(leaders)

    def _number_of(self, address: str) -> int:
        """The number of a node, which is added if it is new."""
        with self._adding:
            if address not in self._numbers:
                host, _, port = address.rpartition(":")
                self._nodes.append(SharedRedis(host.strip("[]"), int(port), calls=self._calls, **self._options))
                self._hosts.append(address)
                self._numbers[address] = self._selector.add()
            return self._numbers[address]

    def _wait_to_resend(self, backoff: Iterator[float], deadline: float, needs_token: bool) -> bool:
        """Backs off until the budget allows a resend. Says whether that was before the deadline."""
        while time.monotonic() + (pause := next(backoff)) <= deadline:
            time.sleep(pause)
            if not needs_token or self._retry_budget.withdraw():
                return True
        return False

    def close(self) -> None:
        """Closes the connections. If calls are under way, they go on, and the last of them does it."""
        self._calls.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_) -> None:
        self.close()


def checking_cluster(log_in):
    """A handshake for redis-py that lets all of its connections lead to only one cluster."""
    identity = ClusterIdentity()

    def shake_hands(connection: redis.Connection) -> None:
        (log_in or redis.Connection.on_connect)(connection)
        connection.send_command("INFO", "server")
        identity.check(f"{connection.host}:{connection.port}", connection.read_response(disable_decoding=True))

    return shake_hands


def concerns_one_copy(error: redis.RedisError) -> bool:
    """Whether a refusal says nothing of a copy that went out before, which may yet commit."""
    kinds = (redis.AuthenticationError, redis.exceptions.NoPermissionError, redis.exceptions.NoScriptError)
    return isinstance(error, kinds) or str(error).startswith(("script", "Error compiling script", "every master"))
