"""Loads Tallyport's change feed into SQLite, exactly once.

    python feed_to_sqlite.py ledger.db 127.0.0.1:6379 127.0.0.1:6380 [--follow]

Each page is stored in one SQLite transaction together with the cursor that follows it. So this
program can be killed at any moment, and goes on with no gap and no repeat when it is run again.
It takes its credentials, and its hosts if none is given, from the `tallyport` command's variables, such as TALLYPORT_TLS_CA.
"""

import argparse
import base64
import json
import sqlite3
import time

from tallyport import Client, environment

SCHEMA = """
CREATE TABLE IF NOT EXISTS position (only INTEGER PRIMARY KEY CHECK (only = 1), cursor TEXT);
CREATE TABLE IF NOT EXISTS transactions (cursor TEXT PRIMARY KEY, id, time TEXT);
CREATE TABLE IF NOT EXISTS changes (cursor TEXT REFERENCES transactions, key, field, amount, before, after);
CREATE INDEX IF NOT EXISTS changes_by_key ON changes (key, cursor);
"""


def column(value):
    """Bytes that are not text become a BLOB. An old value that was not kept stays as its marker."""
    if isinstance(value, dict):
        return base64.b64decode(value["base64"]) if "base64" in value else json.dumps(value)
    return value


def amount(change):
    """The net sum of several adds may not fit in SQLite's integers, and is then kept as text.
    The column has no type, since one of INTEGER would round such a text to a float."""
    if "add" in change:
        return int(change["add"]) if -(2**63) <= int(change["add"]) < 2**63 else change["add"]


def store(database, transaction):
    cursor = transaction["cursor"]
    database.execute("INSERT INTO transactions VALUES (?, ?, ?)", (cursor, column(transaction["id"]), transaction["time"]))
    for change in transaction["changes"]:
        key, field, before, after = (column(change.get(name)) for name in ("key", "field", "before", "after"))
        row = (key, field, amount(change), before, after)
        database.execute("INSERT INTO changes VALUES (?, ?, ?, ?, ?, ?)", (cursor, *row))


def load(client, database, follow):
    database.executescript(SCHEMA)
    (cursor,) = database.execute("SELECT max(cursor) FROM position").fetchone()
    end = None
    while True:
        options = (["AFTER", cursor] if cursor else []) + (["NOHEAD"] if end else [])
        cursor, lines, head = client.insist("CHANGES", *options)
        with database:
            for line in lines:
                store(database, json.loads(line))
            database.execute("REPLACE INTO position VALUES (1, ?)", (cursor,))
        end = end or head
        if cursor >= end:
            if not follow:
                return
            end = None
            time.sleep(0.1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("database")
    parser.add_argument("hosts", nargs="*", default=environment.hosts())
    parser.add_argument("--follow", action="store_true", help="go on loading transactions as they commit")
    arguments = parser.parse_args()
    client = Client(arguments.hosts, decode_responses=True, **environment.credentials())
    load(client, sqlite3.connect(arguments.database), arguments.follow)
