# Bugs in the examples in the guides

| bug | |
|---|---|
| [fenced-auction](fenced-auction.md) | Recipes that named their ID after the event could never be tried again once `OUTCOME` had fenced it. |
| [shop-negative-price](shop-negative-price.md) | A listing at a negative price gave its buyer coins that were never in the game. |
| [undo-compared-serial](undo-compared-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number under a comparison by size, which the feed shows as a plain add. |
| [undo-drops-expiry](undo-drops-expiry.md) | `undo.py` made keys anew, without their expiry times. |
| [undo-guarded-serial](undo-guarded-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number by comparing and adding, which returns no value. |
| [undo-later-serial](undo-later-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number, if the reversed one had returned no value itself. |
| [undo-read-serial](undo-read-serial.md) | `undo.py` wound back a counter whose next serial number a client had read but not yet taken, and it now winds back only the keys that are named as amounts. |
| [undo-repeats-serial](undo-repeats-serial.md) | `undo.py` wound back a counter of serial numbers as if it were a balance. |
| [undo-replaced-serial](undo-replaced-serial.md) | `undo.py` still wound back a counter of serial numbers if the feed showed its old and new values, and not an `add`. |
| [undo-rounded](undo-rounded.md) | The feed printed amounts beyond 2^53 as JSON numbers, which jq and JavaScript round. |
| [undo-strands-auction](undo-strands-auction.md) | A reversed transaction keeps its outcome, so a recipe with a fixed ID answered `committed` and did nothing. |
