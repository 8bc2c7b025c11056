# A slow newcomer left a lone node with no witness

[The fix for nameless clocks](nameless-clock-votes.md) made a cluster of one node lose the dates of its commits while a second node joined.

**Who found it.** An independent model's test of that fix.

**How it showed.** The newcomer's syncs took a second. Afterwards `changes --since` with a time before the join got `TOOOLD`.

**The cause.** The first node was no longer alone, and dropped the answers of the newcomer until that had saved its first map.

**The fix.** An answer without a kernel is dropped only once several kernels are known. Until then, [all such answers share one vote](nameless-newcomers-outvote.md).

**The test.** `tools/defects/slow_newcomer_ends_since.py`.

**Wrong guesses.** None.

**The cost.** None.
