# The simulated operator would not trust a new disk where an old one had been

**Fixed in the simulator.** When `trust-disk` asks for a machine that has since been given an empty disk, the operator trusts it.

**How it showed.** Seed 8203354 broke `Recovers` at `8ef13f52`. A machine gave up an old disk and rejoined as a new node, and a power cut came before the old node had been replaced in every shard.
`trust-disk` rightly said that the new node must be trusted too. The operator still listed its machine as having an old disk, and never did so.

The wait itself is the open one of [a reboot beside an empty disk](../old-disks/power-cut-bad-disk.md). No check is changed.
