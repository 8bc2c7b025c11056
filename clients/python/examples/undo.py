"""Reverses transactions, newest first, and reports those that can no longer be reversed.

    tallyport changes --since TIME | jq -c 'select(...)' > exploit.jsonl
    python undo.py 127.0.0.1:6379 < exploit.jsonl

Each reversal is one guarded transaction. It commits only if every value that the original wrote is
still there, and every counter that it raised still holds that much. It also leaves a marker, so
running this again reverses nothing twice, and tries again those that failed.
What it cannot reverse exactly, it refuses. Set BALANCES, INVENTORIES and MAY_BE_NEGATIVE to suit your game.
It takes its credentials, and its hosts if none is given, from the `tallyport` command's variables, such as TALLYPORT_TLS_CA.
"""

import base64
import json
import re
import sys
from contextlib import suppress
from fnmatch import fnmatchcase
from itertools import chain, zip_longest

import redis
from tallyport import Client, Transaction, environment

# The keys that hold amounts of coins, and never expire.
BALANCES = ("wallet:*", "mint", "treasury")
# The other keys whose integers are only amounts. Any counter outside these two may give out serial numbers.
INVENTORIES = ("inv:*",)
# The balances from which coins may be taken back whatever they hold.
MAY_BE_NEGATIVE = ("mint",)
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


def matches(key, patterns):
    return isinstance(key, str) and any(fnmatchcase(key, pattern) for pattern in patterns)


def amount(change):
    """The feed writes a large amount as a string. A large number may have been rounded on its way here."""
    added = change["add"]
    if not isinstance(added, str) and not (type(added) is int and abs(added) <= 2**53):
        raise Irreversible("an amount may have been rounded")
    if abs(int(added)) >= 2**63:
        raise Irreversible("an amount is too large for one clause")
    return int(added)


def place_of(change):
    """Its key and perhaps field, and how the names of the clauses for those begin."""
    return [decode(change[name]) for name in ("key", "field") if name in change], "H" if "field" in change else ""


def reversed_clauses(change):
    """A guard that the change still stands, and then the write that takes it back."""
    if "type" in change:
        raise Irreversible(f"it changed a {change['type']}")
    place, prefix = place_of(change)
    if "add" in change:
        added = amount(change)
        needs_guard = added > 0 and not matches(change["key"], MAY_BE_NEGATIVE)
        guards = [(f"{prefix}IF", *place, "GE", added)] if needs_guard else []
        return [*guards, (f"{prefix}ADD", *place, -added)]
    before, after = decode(change["before"]), decode(change["after"])
    guard = ("ABSENT",) if after is None else ("EQ", after)
    write = (f"{prefix}DEL", *place) if before is None else (f"{prefix}SET", *place, before)
    return [(f"{prefix}IF", *place, *guard), write]


def marker_of(original):
    """A cursor's first 32 digits name its transaction even in a cluster that was moved or copied."""
    return MARKER + original["cursor"][:32]


def history(client, key):
    """The transactions that have changed a key, newest first."""
    before = []
    while True:
        cursor, lines = client.insist("HISTORY", "KEY", decode(key), *before, "COUNT", 200)
        yield from map(json.loads, lines)
        if cursor is None:
            return
        before = ["BEFORE", cursor]


def changes_since(client, key, original):
    """The transactions that have changed a key since the original did, newest first."""
    for transaction in history(client, key):
        if marker_of(transaction) <= marker_of(original):
            return
        yield transaction
    raise Irreversible("the history of one of its keys no longer reaches back to it")


def check_present(client, original):
    """A cluster that was restored or promoted may lack the original, or may have run its ID anew."""
    # A restore brings back outcomes, but no history. This comes first, so that the histories show any run that it finds.
    outcome = None
    if original["id"] is not None:
        with suppress(redis.ResponseError):  # A retired ID shows nothing, and the histories may still.
            outcome = client.insist("PEEK", decode(original["id"]))
    keys = {decode(change["key"]): change["key"] for change in original["changes"]}.values()
    # Any one key's history will do, so they take turns. A new run may share only one key with the original.
    turns = zip_longest(*(history(client, key) for key in keys))
    for transaction in filter(None, chain.from_iterable(turns)):
        if marker_of(transaction) == marker_of(original):
            return
        if original["id"] is not None and transaction["id"] == original["id"]:
            raise Irreversible("its ID has run anew in this cluster, so take its line from this cluster's feed")
    if not outcome or outcome[0] not in ("committed", b"committed"):
        raise Irreversible("nothing shows that this cluster has it")


def check_expiries(client, original):
    """A reversal sets no expiry time, so a key that it overwrote or made anew would last for ever."""
    for change in {json.dumps(change["key"]): change for change in original["changes"]}.values():
        key = change["key"]
        life = client.insist("PTTL", decode(key))
        if life >= 0:
            raise Irreversible(f"it changed a {'hash' if 'field' in change else 'string'} that expires")
        # A balance can have a very long history, and one that has no expiry time never had one.
        if life == -1 and matches(key, BALANCES):
            continue
        for later in changes_since(client, key, original):
            if any(expiry["key"] == key for expiry in later.get("expiries", ())):
                raise Irreversible("it changed a key that has had an expiry time since")


def may_be_add(change):
    """An add has a `before` and an `after` instead if its transaction did more with the key, such as test that it exists."""
    if "add" in change:
        return True
    values = ("0" if change["before"] is None else change["before"], change["after"])
    return values[0] != values[1] and all(isinstance(it, str) and re.fullmatch(r"-?[0-9]+", it) for it in values)


def check_serials(original):
    """Winding back a counter may give a serial number out twice. The feed does not show who has read one."""
    for change in original["changes"]:
        if may_be_add(change) and not matches(change["key"], BALANCES + INVENTORIES):
            raise Irreversible(f"it may have given out a serial number from {change['key']}, which is not in BALANCES or INVENTORIES")


def existed_before(client, change, original):
    """Whether the history of a change's key shows that its value was there before the original."""
    for transaction in history(client, change["key"]):
        if marker_of(transaction) < marker_of(original):
            for earlier in reversed(transaction["changes"]):
                if earlier["key"] == change["key"] and earlier.get("field") in (None, change.get("field")):
                    return "add" in earlier or earlier["after"] is not None
    return False


def explicit(client, change, original):
    """An add that made an item's count is reversed by a deletion, since a count of 0 would still exist."""
    if "add" not in change or "type" in change or not matches(change["key"], INVENTORIES):
        return change
    (place, prefix), count = place_of(change), str(amount(change))
    if client.insist(f"{prefix}GET", *place) != count.encode() or existed_before(client, change, original):
        return change
    return {name: change[name] for name in change if name != "add"} | {"before": None, "after": count}


def reversal(client, original):
    if "expiries" in original or original.get("redacted"):
        raise Irreversible("it changed an expiry time, or keys that are not shown")
    marker = marker_of(original)
    clauses = [("IF", marker, "ABSENT"), ("SET", marker, json.dumps(original["id"]))]
    for change in reversed(original["changes"]):
        clauses += reversed_clauses(explicit(client, change, original))
    if len(clauses) > MAX_CLAUSES:
        raise Irreversible("it has too many changes for one TXN")
    return Transaction(Transaction.near(marker).id, tuple(clauses))


def undo(client, original):
    """Returns whether the transaction is now reversed, and a few words about it."""
    if client.insist("EXISTS", marker_of(original)):
        return True, "was already reversed"
    try:
        transaction = reversal(client, original)
        check_expiries(client, original)
        check_serials(original)
        check_present(client, original)
        outcome = client.run(transaction)
    except (Irreversible, redis.ResponseError) as reason:
        return False, str(reason)
    if outcome.committed:
        return True, "reversed"
    clause = transaction.clauses[outcome.clause - 1] if outcome.clause else ()
    return False, f"{outcome.reason} at {' '.join(map(str, clause))}"


def is_reversal(transaction):
    return any(str(change["key"]).startswith(MARKER) for change in transaction["changes"])


if __name__ == "__main__":
    client, failures = Client(sys.argv[1:] or environment.hosts(), **environment.credentials()), 0
    originals = [transaction for transaction in map(json.loads, sys.stdin) if not is_reversal(transaction)]
    for original in sorted(originals, key=lambda transaction: transaction["cursor"], reverse=True):
        is_reversed, words = undo(client, original)
        failures += not is_reversed
        print(f"{original['id'] or original['cursor']}: {words if is_reversed else 'CANNOT be reversed: ' + words}")
    sys.exit(1 if failures else 0)
