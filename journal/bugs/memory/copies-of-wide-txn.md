# Copies of a transaction with many reads took a node beyond its memory

Any number of copies of a large request could join the first, and each was given its own outputs, so now only eight may.

**How it showed.** In `tools/defects/copies_of_wide_txn.py`, 16,000 copies of a `TXN` with 990 reads arrive while its shard is stalled. A node of 256 MiB reached 398 MiB when the shard answered, and still 313 once [its replies were counted](replies-to-copies.md).

**The cause.** A copy that joins the first drops its steps, so it was counted as one small request. But the answer is copied for all of them at once, at 32 KB for each list of outputs.

**The fix.** If a request takes more than 4 KiB, its ninth copy on one worker gets `OVERLOADED` while the first is under way. Such first copies are bounded in bytes already.

**The test.** `only_a_few_copies_of_a_bulky_request_join_the_first`.

**Wrong guesses.** Charging the copies against the memory for large requests would let one client's resends shut out the large requests of others.

**The cost.** A client that resends a large request nine times within its two seconds must back off.
