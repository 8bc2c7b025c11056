# Listing a set after many removals stalled its leader

Each listing passed over all the members that its request had removed, which counted for nothing, and they now count as its effort.

**How it showed.** In `tools/defects/removed_members.py`, one block adds 40,000 members to a set, removes them, and asks for the union of 40,000 copies of that set. Other clients waited 8 seconds, and there were 11 elections.
A turn of ten seconds would have ended the node. Removing most of a large set and then drawing from it 490 times stalled a node for 3.7 seconds.

**The cause.** A request's removals lie over the key until it commits, and every listing, scan or draw merges them with what is beneath. A listing was bounded by what it returned, and a draw by what was left, and both were next to nothing.

**The fix.** An overlay counts its removals, with those that take it back to an old snapshot. They are part of the effort of each step that passes over them, so a request is refused as too large once it has passed over a million.

**The test.** `a_request_may_pass_over_only_so_many_members_that_it_has_removed`.

**Wrong guesses.** Counting all of a request's changes would need no counter, but would refuse a block that fills a hash and then scans it in small pages.

**The cost.** A block that empties a large set with many `SPOP`s reaches the limit up to twice as soon.
