# Two newcomers that named no kernel outvoted a lone node

[The fix for a slow newcomer](slow-newcomer-ends-since.md) gave each nameless node a vote until several kernels were known.

**Who found it.** An independent model's test of that fix. The last release has the bug too.

**How it showed.** Two containers on one machine, whose clock was a day fast, joined a cluster of one node. All 60 keys with an hour to live were deleted.

**The cause.** The first node knew only its own kernel, so it counted both answers.

**The fix.** All nodes that name no kernel share one vote, and lose it once several kernels are known. A node that names none is no longer taken to be on the kernel that it last named.

**The test.** `tools/defects/nameless_newcomers_outvote.py`.

**Wrong guesses.** It was argued that each node has a vote anyway until several kernels are known. But the two would have shared one as soon as they had named theirs.

**The cost.** A wrong clock can [win while an upgrade is finalized](finalize-doubts-right-clocks.md).
