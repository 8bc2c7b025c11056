# Finalizing an upgrade takes the votes from right clocks

Every node now names its kernel from its start, so this bug is gone. Its tests went with [the gates](../../decisions/stopped-upgrade.md).

The fixes for [nameless clocks](nameless-clock-votes.md) and [newcomers](nameless-newcomers-outvote.md) also strike nodes that only lack the map which makes version 2 active.

**Who found it.** An independent model's test of the second of those fixes.

**How it shows.** Three nodes with slow disks are saving a change to the users as the upgrade is finalized. Two containers with a fast clock get the map first, and delete 20 to 60 of 100 keys. With one fast clock among five machines, a few commits are dated a day late. With no such change under way, no key was lost.

**The cause.** The first nodes to get that map merge or drop the answers of all the others, which cannot name their kernels yet.

**What was tried.** In `7529ecd2`, a node judged a nameless answer by its address for ten seconds after it had seen the gate open. Both scripts passed. But another independent test then lost 60 of 100 keys in a plain finalization with no other fault, since three right containers shared a vote as soon as they named their kernel, while the fast pair still had two. That was worse, so it was undone. To merge no kernels during those seconds either has not been tried.

The two fixes were kept, since the bugs that they mend take only a reboot or a join, at any time.

**The tests.** `tools/defects/finalize_merges_right_clocks.py` and `finalize_misdates_commits.py` are expected to fail, and need the last release's binary in `DEFECTS_PREVIOUS`.
