# Finalizing an upgrade took the votes from right clocks

The fixes for [nameless clocks](nameless-clock-votes.md) and [newcomers](nameless-newcomers-outvote.md) also struck nodes that only lacked the map which makes version 2 active.

**Who found it.** An independent model's test of the second of those fixes.

**How it showed.** Three nodes with slow disks were saving a change to the users as the upgrade was finalized. Two containers with a fast clock got the map first, and deleted 20 to 60 of 100 keys. With one fast clock among five machines, commits were dated a day late.

**The cause.** The first nodes to get that map merged or dropped the answers of all the others, which could not name their kernels yet.

**The fix.** For ten seconds after it has seen the gate open, a node judges a nameless answer by its address, as it did before.

**The test.** `tools/defects/finalize_merges_right_clocks.py` and `finalize_misdates_commits.py`. They need the last release, so CI runs neither.

**Wrong guesses.** None.

**The cost.** The [open bug of containers](finalized-forgets-machines.md) lasts for those ten seconds. If most nodes take longer than that to get the map, this bug must return, though that was not tried.
