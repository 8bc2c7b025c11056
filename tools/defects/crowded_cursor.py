"""A writer makes 50,000 keys that share one cursor of SCAN, and five long fields that share one of HSCAN. A
client's ordinary loop, which follows each cursor until it is 0, must still find every key and every field.

A cursor is an unseeded hash of a name (core/model/src/txn/key_scan.rs), and a page cannot end within one. So the
loop meets an error there for as long as those names exist. The control's names do not collide."""

import os

from rig import CONTROL, Cluster, brief, failed, judge, require

KEYS, FIELDS = 50_000, 5
# The start of xxh3's own secret cancels it, so that the next eight bytes are multiplied by zero.
START = b"sword..." if CONTROL else bytes.fromhex("b8fe6c3923a44bbe")


def name(number):
    return (START + b"%08d{a}" % number).ljust(128, b".")


def count(client, *command):
    cursor, found = None, 0
    while cursor is None or int(cursor):
        reply = client(*command, cursor or 0, "COUNT", 1000)
        require(not failed(reply), f"{command[0]} stopped at {brief(reply)}")
        cursor, found = reply[0], found + len(reply[1])
    return found


def check():
    with Cluster(size=1, shards=2) as cluster:
        client = cluster.client()
        for first in range(0, KEYS, 1000):
            client.insist("MSET", *[word for n in range(first, first + 1000) for word in (name(n), 1)])
        for number in range(FIELDS):
            client.insist("HSET", "saves", name(number), os.urandom(1_000_000))
        require(count(client, "SCAN") == KEYS + 1, "SCAN missed keys")
        require(count(client, "HSCAN", "saves") == 2 * FIELDS, "HSCAN missed fields")


judge(check)
