# A leftover flag accepted later snapshots

`accept-partial-transactions` turned the check off at every start, so a line left in a file let half a trade through long afterwards.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** The cluster said `HEALTHY` with 7,883 of 8,000 coins.

**The cause.** Nothing used the flag up.

**The fix.** A start that uses the flag leaves a file named `ACCEPTED`, which later copies of the disk carry. The flag is ignored while that is there, and a start without the flag deletes it.

**The test.** `tools/defects/accepted_for_ever.py` runs real processes. In Rust: `the_flag_counts_again_only_after_a_start_without_it`.

**Wrong guesses.** To refuse the setting in a file would miss a flag left in a unit. To have the flag name its refusal would break the documented command.

**The cost.** A node that restarts in the middle of a move needs the file deleted. A snapshot from before the flag was first used lacks the file, which took [a second fix](accepted-before-first-use.md).
