"""As lettuce_replays_block_tail, but each payment also saves a profile of 40 KB: MULTI, TXID, DECRBY, SET, INCRBY and
EXEC. The callers' node is killed and started again, eight times. There is no proxy. Every payment must then have
happened once, and whole.

P22 and P31. docs/clients.md: "If Lettuce resends the tail of a block with `TXID`, the node refuses it, and `EXEC` gets
`UNKNOWN`."

Cause: core/redis/src/client/tail.rs counts on Lettuce resending a TXID whose reply was withheld. After a reset it often
does not: a capture shows tails that begin with the DECRBY, since `CommandHandler.exceptionCaught` fails the oldest unanswered command and resends
the rest. Such a tail is known only if its EXEC is in the node's first read. Otherwise each command runs by itself."""

import signal

from lettuce_payments import pay_across_restarts
from rig import judge

judge(lambda: pay_across_restarts(signal.SIGKILL, saves_profile=True))
