# First sends go first, and the refusals of resends are held

**Conclusion.** The rule of spare room starved some resends, so they now also have [a fixed share](one-queue.md). A node marks each `ASYNC` command that it refuses. When the command returns it gets only spare room, and otherwise its refusal is held for up to 2 s. In the `resends` case of `scripts/surges`, that cut resends from 13.7 million to between 0.7 and 2.3 million, and their cost to about 4% of the core.
The case passed in only some runs, until resent trades were given [the same chance as reads](surges-and-stalls.md).

**The problem.** Three nodes at 85% of capacity never recovered from a surge of 3 s. The backlog of 350,000 requests came back four times a second. Refusing it took a third of the core, and each resend had the same chance as a new request.

## Runs

All used the generator of `fd0a86f8`, beside builds on every other core. The limits are 90% and 15 s.

| build | capacity | commits in the backlog | recovery | resends, millions |
|---|--:|--:|--:|--:|
| `279593a1`, release profile | 6,077 | 76% | none | 13.7 |
| held refusals, with a weak hash | 3,669; 4,478 | 117%; 68% | 12 s; none | 1.0; 2.0 |
| a resend may fill a window | 3,766 | 98% | 16 s | 1.2 |
| a resend may fill half of it | 5,020; 4,550; 3,821 | 74%; 88%; 115% | none; none; 11 s | 2.3; 1.4; 1.0 |
| the same, with no build on the nodes' core | 4,336; 5,117; 3,501 | 84%; 89%; 149% | none; 11 s; 8 s | 1.7; 1.6; 0.7 |

The verdict follows the capacity that the script happened to measure. The same build served from 3,200 to 7,100 a second, probably as the core's sibling was busy or idle.

## Options

| option | result |
|---|---|
| Hold every refusal, and recognise nothing | Not built. Resends would still be three quarters of the arrivals, so most new requests would join the backlog, which by estimate lasts 30 s. |
| Hold the request itself, in the coordinator | Not built. It would take an `ASYNC` place from the first sends behind it, and far more memory than a number's 24 bytes. |
| A fixed hold of 2 s | Not built. An overload of 50 ms would then cost its requests 2 s. |
| **A hold in proportion to what the connection is owed** | Chosen. Resends return at about twice the rate at which commands are served. |
| A table for each worker | Not built, since a resend often comes on another connection. The node's table is atomics without a lock, as a lost mark only changes an order. |

## Wrong guesses

- **That equal words mean a resend.** Most reads of `peak` equal some refused read. So a mark is used up by one command, and reads count as resent only while a quarter of the refused IDs come back. At first a read used up a mark even when it did not count, which a test found.
- **That the table's hash could be used as it was.** It got a further round when a test failed, though the cause turned out to be the mistake above.
- **That "no queue" means spare room.** Resends then filled every window, so new requests queued and were refused. They may fill only half.

Half of the remaining cost is the cache miss in the table. Plain connections are not covered, since a held reply would hold up all those behind it.
