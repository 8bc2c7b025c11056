# One block of draws ended two nodes

A block of `ZRANDMEMBER key -1000000` held each leader in turn until its watchdog ended it, because draws were made before anything counted them.

**Who found it.** An independent model's test of rights and guards. A test of what commands compute found it too.

**How it showed.** A reader's block of 2,000 draws from a cold set ended two nodes of three. So did 5,000 from a small set with long names.

**The cause.** Only rows and outputs counted as work. A draw picked its million ranks first, and had neither if it then lacked a row or found its reply too large.

**The fix.** A step pays for its draws before it makes them, and a request may make 1,048,576 in a shard. Draws, and rows that are looked for in vain, are also charged to the turn.

**The test.** `tools/defects/cold_draws_end_nodes.py` and `tools/defects/draws_freeze_every_node.py`, and `a_request_draws_about_a_million_members_of_sorted_sets_and_no_more`.

**Wrong guesses.** None.

**The cost.** A block that draws more than that is refused, even if its reply would have fitted.
