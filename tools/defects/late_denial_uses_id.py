"""Under an ID, a script goes through a reply, and then writes a key that its user may not. If another user is served
that script, this one must get NOPERM and leave the ID unused (docs/reference/scripts.md), and the audit log must have a
line (docs/operate/security.md). With 8,000 items it got "too much work" for ever, and left no line. The control reads nothing.

Cause: only a leader gave extra work for a long reply. A denied script went to its session, which never reached the call,
and committed being out of work. That is mended, but a denial that follows a read is now the ID's outcome, so that no other
copy can commit after it (journal/bugs/commands/stock-client-told-forbidden.md)."""

import time

from rig import CONTROL, failed, judge, require
from secure import SecureCluster

DENIED = 'audit="denied"'
SCRIPT = """
for _, item in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do struct.unpack('B', item) end
return redis.call('INCR', '{a}vault')"""


def check(script, must_leave_id):
    with SecureCluster(memory_mib=512) as cluster:
        admin = cluster.client()
        for size in [500] if CONTROL else [500, 4000, 8000]:
            call = ("EVAL", script, 1, f"{{a}}shop:list{size}")
            admin.insist("ACL", "SETUSER", "game", "on", ">s3cret", "resetkeys", "~{a}shop:*", "+@read", "+@write")
            admin.insist("RPUSH", call[3], *range(size))
            if size > 500 and failed(served := admin(*call)) and "too much work" in served:
                continue
            time.sleep(2)
            game, before = cluster.client(login=("game", "s3cret")), cluster.log(0).count(DENIED)
            block = [("TXID", f"{{a}}shop:id{size}"), call]
            first = game.block(block)
            admin.insist("ACL", "SETUSER", "game", "~*")
            time.sleep(2)
            second, lines = game.block(block), cluster.log(0).count(DENIED) - before
            require(
                "NOPERM" in first and lines and not (must_leave_id and failed(second)),
                f"it got {first!s:.90}, left {lines} lines, and with the right got {second!s:.90}",
            )


if __name__ == "__main__":
    judge(lambda: check(SCRIPT.splitlines()[-1] if CONTROL else SCRIPT, must_leave_id=True))
