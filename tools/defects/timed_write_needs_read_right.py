"""A user may write `status:*` but not read it. Its script SETs such a key, and a key of its own on another shard, to the
time from `TIME`. Six game servers call it. All must succeed, as in f4bd482c. Instead most get "NOPERM ... to read", but
only when they meet each other. MULTI, TIME, SET, EXEC does the same. In the control one server calls it.

docs/operate/security.md: a plain SET needs only the right to write. A program that worked must keep working.

Cause: d5d086a1 lets a writer use Op::Unchanged (Login::may_on), but when that check fails the retry adds Op::Reserve for
the key (Contention::reserve_for), which still needs the right to read."""

from rig import CONTROL, at_once, failed, judge, require
from secure import SecureCluster

STAMP = "local now = redis.call('TIME')[1] redis.call('SET', KEYS[1], now) redis.call('SET', KEYS[2], now) return 1"


def check():
    with SecureCluster(memory_mib=512) as cluster:
        cluster.client().insist("ACL", "SETUSER", "game", "on", ">s3cret", "~game:*", "%W~status:*", "+@read", "+@write")

        def stamp(server):
            client = cluster.client(server % cluster.size, login=("game", "s3cret"))
            return [client("EVAL", STAMP, 2, "status:latest", f"game:{server}:{n}") for n in range(50)]

        replies = sum(at_once(stamp, range(1 if CONTROL else 6)), [])
        errors = list(filter(failed, replies))
        require(not errors, f"{len(errors)} of {len(replies)} scripts got {errors and errors[0]}")


judge(check)
