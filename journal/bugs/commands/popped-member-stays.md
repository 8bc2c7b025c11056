# A popped member kept its score

**Fixed.** A step's trial no longer stands for its evaluation if the cache has since shed a row that the step replaces.

**How it showed.** Seed 9101805 broke `WholeFeed`: the record of a pop of nine members listed only eight. The check was right, and so was the record. The data was wrong, since the ninth member had left the tree but its own row was never deleted. `ZSCORE` would still have found it.

**The cause.** A request that tries only one step keeps the result as a memo while it waits for a lock. The memo was held to be good until the key's next commit. But a commit looks in the cache for the rows that it replaces, and takes one that is not there for one that does not exist. So three things had to meet:

1. The member's row was in memory at the trial, so the step did not deduce it.
2. The cache shed that row while the request waited.
3. The next trial made no memo to replace the old one, as when a second collection of the request has shed rows too, and so two steps are tried.

**The fix.** The memo counts the replaced rows that are in memory or were deduced, and is dropped if that count has changed. The step then runs again. This adds two searches of the cache for each row that such a step changes, which was not timed.
Dropping the memo at each new trial would be simpler, but would also change the work that is charged to turns in runs that were right, and so the course of their seeds. It was not tried.

Rows that were left behind before the fix are not repaired.

**The test** is `a_pop_deletes_its_members_row_even_if_that_was_shed_while_it_waited`. Without the fix, the popped member still has its score after a change of leader. The mutant is `memo_outlives_rows`.
