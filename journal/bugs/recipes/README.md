# Bugs in the examples in the guides

| bug | |
|---|---|
| [audit-leaves-its-snapshot](audit-leaves-its-snapshot.md) | redis-py reconnected after a restart, and carried a snapshot's scan on in the newest data. |
| [claim-repeats-item-id](claim-repeats-item-id.md) | The recipe for a drop named an item `DROP-BUYER`, so a player called `1` got a second `sword-1`. |
| [examples-cannot-log-in](examples-cannot-log-in.md) | The Python examples had no way to use TLS or to log in, and `require-ids` refused two writes that the guides prescribe. |
| [fenced-auction](fenced-auction.md) | Recipes that named their ID after the event could never be tried again once `OUTCOME` had fenced it. |
| [lettuce-garbles-resent-reply](lettuce-garbles-resent-reply.md) | Lettuce decodes a resent command's reply into the output that holds part of the first, and the example used one that kept both. |
| [market-auction-one-clock](market-auction-one-clock.md) | The market's guide called a script's `TIME` the cluster's time, but it was the wall clock of one node. |
| [market-bid-hits-next-auction](market-bid-hits-next-auction.md) | A bid did not name its auction, so it went to whichever was open when it arrived. |
| [market-rounds-large-amounts](market-rounds-large-amounts.md) | A purchase of more than 2^53 units made coins and destroyed ore. |
| [market-till-is-a-wallet](market-till-is-a-wallet.md) | The till of market `m` was `wallet:{m}`, so a player called `m` could spend it. |
| [readme-trade-destroys-sword](readme-trade-destroys-sword.md) | The trade in the TypeScript package's README overwrote a sword that the buyer already had. |
| [shop-negative-price](shop-negative-price.md) | A listing at a negative price gave its buyer coins that were never in the game. |
| [undo-compared-serial](undo-compared-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number under a comparison by size, which the feed shows as a plain add. |
| [undo-drops-expiry](undo-drops-expiry.md) | `undo.py` made keys anew, without their expiry times. |
| [undo-guarded-serial](undo-guarded-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number by comparing and adding, which returns no value. |
| [undo-later-serial](undo-later-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number, if the reversed one had returned no value itself. |
| [undo-leaves-zero-item](undo-leaves-zero-item.md) | An add that had made a field was reversed by the opposite add, so the field still existed. |
| [undo-read-serial](undo-read-serial.md) | `undo.py` wound back a counter whose next serial number a client had read but not yet taken, and it now winds back only the keys that are named as amounts. |
| [undo-repeats-serial](undo-repeats-serial.md) | `undo.py` wound back a counter of serial numbers as if it were a balance. |
| [undo-replaced-serial](undo-replaced-serial.md) | `undo.py` still wound back a counter of serial numbers if the feed showed its old and new values, and not an `add`. |
| [undo-rounded](undo-rounded.md) | The feed printed amounts beyond 2^53 as JSON numbers, which jq and JavaScript round. |
| [undo-stops-at-large-reversal](undo-stops-at-large-reversal.md) | A reversal that was too large for one request ended the script, so it never reached the older transactions. |
| [undo-strands-auction](undo-strands-auction.md) | A reversed transaction keeps its outcome, so a recipe with a fixed ID answered `committed` and did nothing. |
| [undo-takes-what-was-never-given](undo-takes-what-was-never-given.md) | `undo.py` reversed a transaction in a restored cluster that lacked it. |
