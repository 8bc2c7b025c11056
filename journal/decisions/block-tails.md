# Refusing the tail of a block

A node refuses the part of a `MULTI` block that Lettuce resends without its beginning, and withholds the block's replies so that it can know that part.

Lettuce resends each command that had no reply when its connection broke. The tail of a block then looks like plain writes, and [paid twice](../bugs/connections/lettuce-replays-block-tail.md) although the block had an ID.

| option | verdict |
|---|---|
| Tell Lettuce's users to send `TXN` | *argued*: good advice, but a block with an ID must happen once under default settings |
| Let open blocks end before a node stops | *argued*: it does nothing for a kill or a broken network |
| Take a stray `TXID` for `MULTI` and `TXID` | *argued*: the block would commit without its `WATCH` |
| Refuse what follows a stray `TXID` | built; by itself it misses every tail that begins later |
| Look for an `EXEC` with no `MULTI` behind a connection's first command | built for Lettuce alone, since replies then depend on how the input is split; it misses a caller that has not yet sent `EXEC` |
| Withhold the replies from `TXID` to the end of the block | built for Lettuce alone, since other clients wait for each `QUEUED` |

The last three cover each other. Until `EXEC` has been sent, `TXID` has no reply and is resent. Once it has been sent, it is resent along with the rest.
With eight kills, and callers that paused in mid-block, the old build gave 30 coins too many in 36,231 payments, and the new one none.
