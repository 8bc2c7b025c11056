# Scanning a set after looking for many absent members ended its leader

Each scan passed over the cache's entries for fields that were known to be absent, and those are now kept apart.

**How it showed.** In `tools/defects/absent_members.py`, a client asks a set that is not in memory for 600,000 members that it lacks, and then scans it 999 times in one block. The turn took over ten seconds, so the watchdog ended the node. It takes only the right to read that key.

**The cause.** A hash or set that is partly loaded keeps an entry for each field that was deleted or looked for in vain. They were in one tree with the fields that exist, and a scan's [effort](removed-members.md) counts only those.

**The fix.** Absent fields have a tree of their own, which no scan, listing or draw goes through.

**The test.** `a_scan_does_not_pass_over_the_fields_that_are_known_to_be_absent`.

**Wrong guesses.** Counting them as effort would let a request be refused, under an ID for good, because of what others had looked for.

**The cost.** A change to a field of a large hash looks in a second tree, which is usually empty.
