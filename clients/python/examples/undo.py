"""Reverses transactions, newest first, and reports those that can no longer be reversed.

    tallyport changes --since TIME | jq -c 'select(...)' > exploit.jsonl
    python undo.py 127.0.0.1:6379 < exploit.jsonl

Each reversal is one guarded transaction. It commits only if every value that the original wrote is
still there, and every counter that it raised still holds that much. It also leaves a marker, so
running this again reverses nothing twice, and tries again those that failed.
"""

import base64
import json
import sys

from tallyport import Client, Transaction

MARKER = "undone:"
MAX_CLAUSES = 1000


class Irreversible(Exception):
    """The feed does not say enough, or a TXN cannot do it."""


def decode(value):
    if not isinstance(value, dict):
        return value
    if "base64" not in value:
        raise Irreversible("an old value was too large to keep")
    return base64.b64decode(value["base64"])


def reversed_clauses(change):
    """A guard that the change still stands, and then the write that takes it back."""
    if change.get("type") == "set":
        raise Irreversible("it changed a set")
    place = [decode(change[name]) for name in ("key", "field") if name in change]
    prefix = "H" if "field" in change else ""
    if "add" in change:
        guards = [(f"{prefix}IF", *place, "GE", change["add"])] if change["add"] > 0 else []
        return [*guards, (f"{prefix}ADD", *place, -change["add"])]
    before, after = decode(change["before"]), decode(change["after"])
    guard = ("ABSENT",) if after is None else ("EQ", after)
    write = (f"{prefix}DEL", *place) if before is None else (f"{prefix}SET", *place, before)
    return [(f"{prefix}IF", *place, *guard), write]


def marker_of(original):
    """A cursor's first 32 digits name its transaction even in a cluster that was moved or copied."""
    return MARKER + original["cursor"][:32]


def check_expiries(client, original):
    """A TXN's SET removes an expiry time, so putting back a string could make it last for ever."""
    for change in original["changes"]:
        is_overwrite = "field" not in change and None not in (change.get("before"), change.get("after"))
        if is_overwrite and client.insist("PTTL", decode(change["key"])) >= 0:
            raise Irreversible("it changed a string that expires")


def reversal(original):
    if "expiries" in original or original.get("redacted"):
        raise Irreversible("it changed an expiry time, or keys that are not shown")
    marker = marker_of(original)
    clauses = [("IF", marker, "ABSENT"), ("SET", marker, json.dumps(original["id"]))]
    for change in reversed(original["changes"]):
        clauses += reversed_clauses(change)
    if len(clauses) > MAX_CLAUSES:
        raise Irreversible("it has too many changes for one TXN")
    return Transaction(Transaction.near(marker).id, tuple(clauses))


def undo(client, original):
    """Returns whether the transaction is now reversed, and a few words about it."""
    if client.insist("EXISTS", marker_of(original)):
        return True, "was already reversed"
    try:
        transaction = reversal(original)
        check_expiries(client, original)
    except Irreversible as reason:
        return False, str(reason)
    outcome = client.run(transaction)
    if outcome.committed:
        return True, "reversed"
    clause = transaction.clauses[outcome.clause - 1] if outcome.clause else ()
    return False, f"{outcome.reason} at {' '.join(map(str, clause))}"


def is_reversal(transaction):
    return any(str(change["key"]).startswith(MARKER) for change in transaction["changes"])


if __name__ == "__main__":
    client, failures = Client(sys.argv[1:] or ["127.0.0.1:6379"]), 0
    originals = [transaction for transaction in map(json.loads, sys.stdin) if not is_reversal(transaction)]
    for original in sorted(originals, key=lambda transaction: transaction["cursor"], reverse=True):
        is_reversed, words = undo(client, original)
        failures += not is_reversed
        print(f"{original['id'] or original['cursor']}: {words if is_reversed else 'CANNOT be reversed: ' + words}")
    sys.exit(1 if failures else 0)
