# The simulated operator would not trust a disk a second time

**Fixed in the simulator.** An operator who has vouched for a moved disk goes on knowing that it is current, on whichever machine it then runs.

**How it showed.** Seed 717 broke `Recovers` at `95f5c6ea`. A node was moved and trusted while another was cut off, which fenced that other node. Before the fenced node's replica of one shard had been copied afresh, the moved disk went back to its first machine, with no evidence.
It waited for the fenced voter, and `status` named the `trust-disk` that ends the wait. The operator never ran it.

**The cause.** The operator trusts neither machine of a copy, since either may be old. That was harmless while a trusted disk cost no other replica, because every witness then came back. A fence takes a witness away for good.

The wait itself is the open one of [a reboot beside an empty disk](../old-disks/power-cut-bad-disk.md). No check is changed, so a trust that lost a write would still fail the seed.
