# Two processes in a crash loop lost their evidence

Processes that were killed a second after each start, while the shard map was down, later waited for an operator.

**Who found it.** An independent model's attempt to break [a fix for restarts without the map](restart-without-map.md).

**How it showed.** Two of a shard's three replicas ran on their own disks, and it did not serve once the third had died.

**The cause.** That fix let both make claims, and a claim gives up the evidence until the replica has been verified.

**The fix.** The fix was undone, since it also made one more kind of clone able to serve.

**The test.** `tools/defects/killed_pair_spends_evidence.py`.

**Wrong guesses.** None.

**The cost.** That wait is open again.
