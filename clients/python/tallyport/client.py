"""Talks to whichever node answers. A command is sent again only if that is harmless."""

from __future__ import annotations

import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from .failover import NodeSelector
from .retry import RetryBudget, pauses
from .shared import SharedRedis
from .slot_map import SlotMap
from .transaction import Outcome, Transaction, Value

NOT_FINAL = ("UNAVAILABLE", "OVERLOADED", "UNKNOWN")
UNREACHABLE = (redis.ConnectionError, redis.TimeoutError)
LOCKED_OUT = (redis.AuthenticationError, redis.exceptions.NoPermissionError)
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
        self._hosts: list[str] = []
        self._nodes: list[redis.Redis] = []
        self._numbers: dict[str, int] = {}
        self._adding = threading.Lock()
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
        return Outcome.from_reply(self.insist(*transaction.command()))

    def outcome(self, id: str) -> Outcome:
        """The final outcome of an ID. One that has none yet is fenced, and can then never commit."""
        return Outcome.from_reply(self.insist("OUTCOME", id))

    def peek(self, id: str) -> Outcome | None:
        """The outcome of an ID if it has one. It fences nothing, so after None it may yet commit."""
        reply = self.insist("PEEK", id)
        return reply and Outcome.from_reply(reply)

    def insist(self, *command: Value):
        """Sends a command that is harmless to repeat, such as a read, until its answer is final."""
        deadline, backoff = time.monotonic() + self._patience, pauses()
        node, first_failed_at = self._first_node(command), None
        while True:
            resent = first_failed_at is not None
            try:
                reply = self._nodes[node].execute_command(*command)
                self._selector.note_served(node, first_failed_at)
                self._retry_budget.deposit(resent)
                self._refresh_slot_map(node)
                return reply
            except redis.RedisError as error:
                # Being locked out says nothing of a copy that went out before.
                if resent and isinstance(error, LOCKED_OUT):
                    raise Unsettled(f"no final answer to {command[0]}: {error}") from error
                if is_final(error):
                    self._retry_budget.deposit(resent)
                    raise
                if not resent:
                    first_failed_at = time.monotonic()
                if self._slot_map:
                    self._slot_map.is_stale = True
                if isinstance(error, UNREACHABLE):
                    self._selector.note_unreachable(node)
                if not self._wait_to_resend(backoff, deadline):
                    raise Unsettled(f"no final answer to {command[0]}: {error}") from error
                node = self._selector.after(node)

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
            self._slot_map.leaders = leaders

    def _number_of(self, address: str) -> int:
        """The number of a node, which is added if it is new."""
        with self._adding:
            if address not in self._numbers:
                host, _, port = address.rpartition(":")
                self._nodes.append(SharedRedis(host.strip("[]"), int(port), **self._options))
                self._hosts.append(address)
                self._numbers[address] = self._selector.add()
            return self._numbers[address]

    def _wait_to_resend(self, backoff: Iterator[float], deadline: float) -> bool:
        """Backs off until the budget allows a resend. Says whether that was before the deadline."""
        while time.monotonic() + (pause := next(backoff)) <= deadline:
            time.sleep(pause)
            if self._retry_budget.withdraw():
                return True
        return False

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_) -> None:
        self.close()


def is_final(error: redis.RedisError) -> bool:
    # redis-py counts a wrong password as a connection error.
    if isinstance(error, redis.AuthenticationError):
        return True
    return not isinstance(error, UNREACHABLE) and not str(error).startswith(NOT_FINAL)
