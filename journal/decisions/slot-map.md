# One slot map, and shards that know their ranges

**Conclusion.** `SlotMap` is the only product code that knows which shard owns a slot. It holds ranges, which need not be in the order of their shards' numbers, so a split can give the new half the next number.
A leader is told its range, and takes no message that names a key or an ID outside it. [Splits](splits.md) are built on this.

**The problem.** Twenty files worked out a slot's owner as `slot * shards / 16384`, from a `shards: u16` that they passed along. A leader did not know its slots, so it would have stored any key that a coordinator with an old map sent it.
Both stand in the way of splits.

| option | a lookup | why not |
|---|---|---|
| keep the arithmetic, and split every shard at once | a multiplication | A busy shard cannot be split by itself. |
| a table of 16,384 owners | one load, from 32 KB | Each worker would keep evicting it from its first-level cache, and each new map would fill it again. |
| **a binary search of the ranges** | four steps at 12 shards, in 48 bytes | |

The options were argued and not measured apart, since a trade makes about twenty lookups in 160 µs.

The leader's check costs one more CRC of a hash tag for each step. It shares the walk over the steps that already refused keys too long to name.

## What went wrong

The first range check passed every scripted test and failed 81 of 300 simulator seeds. A `Decide` carries the transaction's ID even when the receipt belongs on a participant, so the anchor dropped it as out of range.
The scripted tests had given their leaders every slot, and now give them their own. Two more seeds panicked, because a coordinator with no map yet took the default map's one shard for real.
