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

## A tail has no order

Lettuce [can resend a write behind its `EXEC`](../bugs/connections/lettuce-reorders-tail.md).

| option | verdict |
|---|---|
| Close the connection after a stray `EXEC` | *argued*: the writes behind it would be resent alone, and run |
| Hold the reply to that `EXEC` until the connection is quiet | *argued*: it refuses no plain write, but a slow link defeats it |
| Refuse plain writes until the next `MULTI`, or until Lettuce's own timeout has passed | built |

## Why the hold stays

A rule without a timer was sought in Lettuce's source, and there is none.

- The handshake is the same for a first connection and a later one. All that Lettuce carries over is what its caller has set, such as a database or a name. No reply of the node's is kept.
- No reply makes Lettuce resend a plain write and fail one in a block. A close has both resent, and an error reaches the plain caller.
- The node cannot keep `MULTI` in the tail, or put anything before `TXID` for a reset to drop, because the caller waits for the reply to `MULTI`.

So take two runs in which a node is killed and started again. In one, a caller has lost its `TXID` to the reset, and pauses after its `DECRBY`. In the other, a program connects, sends the same `DECRBY` outside any block, and waits.
Every running node sees the same in both. The second must be served within 3 seconds, so the first is too. The same holds for a tail and a pipeline that each take over 3 seconds to arrive.
Refusing at once, or at the end of the hold, would fail plain programs with no fault at all. Running at once would end the hold's [two](../bugs/connections/first-write-times-out.md) [costs](../bugs/connections/held-write-dropped-at-close.md), but would pay twice after any kill.

A node that survives could remember that a block from some address was broken, and refuse that address's new connections. That was argued and not built. It does nothing after a kill or behind a balancer, and it would refuse every program on a machine where one had crashed.
