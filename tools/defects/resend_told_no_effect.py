"""A script under an ID adds up Ann's receipts, and pays the sum into her wallet on another shard. It commits with
one receipt. More receipts arrive, and the game resends the ID. Each resend must get the first reply, or an error that
is not final. Instead some get "ERR script used too much CPU time, and had no effect". The packages call that final,
and docs/reference/scripts.md says that it "leaves an ID unused". In the control only a few receipts arrive.

P22, P136: a resent ID gets its first final reply. P4: an outcome never changes.

Cause: that of `resend_runs_script_again`. `may_pass` returns SCRIPT_TOO_SLOW without a look at the ID (`proceed` in
core/redis/src/client/read_modify_write.rs). It is a race with the CPU limit, and can take two minutes."""

import struct

from rig import CONTROL, Cluster, judge, require, transient

BATCH = 1 if CONTROL else 300
SETTLE = """
local coins = 0
for _, receipt in ipairs(redis.call('ZRANGEBYSCORE', KEYS[1], 0, 'inf')) do
  local _, amount = struct.unpack('Bc0I', receipt)
  coins = coins + amount
end
redis.call('DEL', KEYS[1])
redis.call('INCRBY', KEYS[2], coins)
return coins
"""


def check():
    with Cluster() as cluster:
        cluster.settle()
        client, (shop, ann, *_) = cluster.client(), cluster.tags

        def sell(numbers):
            receipts = [word for n in numbers for word in (n, struct.pack("<BQI", 8, n, 5))]
            client.insist("ZADD", shop + "receipts", *receipts)

        settle = ("TXN", ann + "settle-1", "EVAL", SETTLE, 2, shop + "receipts", ann + "wallet", 0)
        sell([0])
        first = client.insist(*settle)
        for start in range(0, 30 * BATCH, BATCH):
            sell(range(start, start + BATCH))
            for _ in range(60):
                again = client(*settle)
                require(again == first or transient(again), f"a TXN got {first}, and a resend got {again}")


judge(check)
