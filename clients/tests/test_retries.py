"""How much the Python client asks of a cluster that is overloaded."""

import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
import redis
from tallyport import Client, RetryBudget, Transaction, Unsettled

CALLERS = 200


def refuse_until(client, monkeypatch, moment):
    """Makes the client's node refuse everything until then. Returns a list of the copies it gets."""
    copies = []

    def execute_command(*command):
        copies.append(command)
        if time.monotonic() < moment:
            raise redis.ResponseError("OVERLOADED try later")
        return b"served"

    monkeypatch.setattr(client.redis, "execute_command", execute_command)
    return copies


def call_together(client):
    with ThreadPoolExecutor(CALLERS) as pool:
        return [pool.submit(client.insist, "GET", "key") for _ in range(CALLERS)]


def test_threads_resend_no_more_than_the_budget_allows(monkeypatch):
    began, client = time.monotonic(), Client(["127.0.0.1:1"], patience=2)
    copies = refuse_until(client, monkeypatch, float("inf"))
    assert all(isinstance(call.exception(), Unsettled) for call in call_together(client))
    assert CALLERS <= len(copies) <= CALLERS + 100 + 10 * (time.monotonic() - began)


def test_all_who_waited_for_the_budget_are_served_once_the_cluster_recovers(monkeypatch):
    # The trickle of 10 tokens a second alone would serve only half of them in this time.
    client = Client(["127.0.0.1:1"], patience=12)
    refuse_until(client, monkeypatch, time.monotonic() + 1)
    assert all(call.result() == b"served" for call in call_together(client))


def test_a_node_that_serves_nobody_is_left_for_one_that_does(monkeypatch):
    client = Client(["127.0.0.1:1", "127.0.0.1:2"])
    refuse_until(client, monkeypatch, float("inf"))
    monkeypatch.setattr(client._nodes[1], "execute_command", lambda *_: b"served")
    assert client.insist("GET", "key") == b"served" and client.host == "127.0.0.1:2"


def test_a_caller_leaves_a_dead_node_although_the_budget_is_spent(monkeypatch):
    budget = RetryBudget()
    client = Client(["127.0.0.1:1", "127.0.0.1:2"], retry_budget=budget)
    monkeypatch.setattr(budget, "withdraw", lambda: False)
    monkeypatch.setattr(client._nodes[0], "execute_command", Mock(side_effect=redis.ConnectionError))
    monkeypatch.setattr(client._nodes[1], "execute_command", lambda *_: b"served")
    assert client.insist("GET", "key") == b"served"


def test_a_scripts_error_that_only_begins_like_a_temporary_one_is_final(monkeypatch):
    client = Client(["127.0.0.1:1"], patience=0)
    monkeypatch.setattr(client.redis, "execute_command", Mock(side_effect=redis.ResponseError("UNKNOWN_ITEM sword")))
    with pytest.raises(redis.ResponseError):
        client.insist("GET", "key")


@pytest.mark.parametrize("refusal", ["Error compiling script", "script used too much CPU time"])
def test_a_script_that_one_node_cannot_compile_or_finish_is_refused_only_if_no_copy_went_before(monkeypatch, refusal):
    def run_on(*errors):
        client = Client([f"127.0.0.1:{port}" for port in range(1, len(errors) + 1)])
        for node, error in zip(client._nodes, errors, strict=True):
            monkeypatch.setattr(node, "execute_command", Mock(side_effect=[error]))
        client.run(Transaction("{ann}:1").add("{ann}", -1).add("{bob}", 1))

    with pytest.raises(redis.ResponseError, match=refusal):
        run_on(redis.ResponseError(refusal))
    with pytest.raises(Unsettled, match=refusal):
        run_on(redis.ConnectionError(), redis.ResponseError(refusal))
