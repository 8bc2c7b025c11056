# An earlier trust outranked a later one for a minute

Leaps of terms could put two trusted histories in the wrong order, so there are no leaps any more, and [histories have names and never merge](../../decisions/fencing.md).

**How it showed.** In about one run of three, `tools/defects/fork_from_older_copy.py` lost keys that were acknowledged after the later of its two trusts, which are some 25 seconds apart.

**The cause.** A trusted disk leaps to a term that grows with wall time, but by at least 65,536 to 131,072 past any term that it hears of. The second disk of a pair hears of the first's, and at two terms a millisecond that put it 33 to 66 seconds ahead.
The logs of a failed run show it. Counted in seconds from the first trust, the terms of its 13 groups were 40 to 68. Those of the second trust, 23 seconds later, were 57 to 90. In one shard they were 59.5 and then 57.0, the earlier history won, and one key was lost.

**The fix.** There are 32 terms to a millisecond, so the same leap is worth two to four seconds. A generation has 2^48 terms, where it had 2^44, so that these still fit in its lower half until the year 2109.
Nothing that is counted in terms has changed: how many a disk may have forgotten, what `Fork::between` takes for a fork, the halves of a block that mark an old disk, and the map's least leap.

**The test.** `copies_that_are_trusted_ten_seconds_after_two_other_disks_take_a_higher_term` in [`copies.rs`](../../../core/replication/tests/group/copies.rs).

**The wrong guess** was that the second leap should be shorter. That was argued, and not built. A term that no log shows may have been followed by others that the disk has forgotten, so only the full leap is safe with a wrong clock.
And a trust that follows a logged one must make the full leap to show as a fork, so it would still have been a minute ahead.

**The cost.** Terms and map versions are 16 times as large after a trust or a recovery, which takes up to a byte more wherever one is stored. A generation's 16 bits now fill the rest of a term. A disk that an earlier build has recovered must not be used with this one. Backups are not affected.

**What is left.** A trust can still be outranked by one that came up to about five seconds before it, and by up to four more for each further disk that was trusted in that same burst. The two histories would have to be stopped, swapped and started in that time.
Only clocks can order them, so [a wrong clock](trusted-twice.md) has the same effect. The replicas that give way keep their writes and say `DIVERGED`.
`copies_that_are_trusted_a_second_after_two_other_disks_take_a_higher_term`, beside the test above, is the expected failure.
