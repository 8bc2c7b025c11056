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

The last three were meant to cover each other. Until `EXEC` has been sent, `TXID` has no reply and is resent. Once it has been sent, it is resent along with the rest.
With eight kills, and callers that paused in mid-block, the old build gave 30 coins too many in 36,231 payments, and the new one none.

## Holding the first write

That argument had two holes. Lettuce [drops the `TXID` at a reset](../bugs/connections/lettuce-tail-loses-txid.md), and a resent `EXEC` [may come many reads later](../bugs/connections/lettuce-replays-long-tail.md).

| option | verdict |
|---|---|
| Wait only while the input ends in mid-command | *argued*: it costs nothing, but a read can end between two commands |
| Refuse every Lettuce connection's first write | *argued*: it breaks plain programs, and the second command of a tail would run |
| Hold the first write until the input behind it tells, or the caller falls quiet | built |

A caller counts as quiet after 50 ms, or after 300 ms once it has sent enough to fill a packet, which allows for one that is lost. No write is held for more than a second.
Nothing in Lettuce's handshake says that it is in a block. So a caller that has lost its `TXID` and pauses for longer sends the very bytes of a plain write, and no rule can refuse only the one.
