# PUBSUB CHANNELS listed only some of a large cluster

Merging the nodes' names took so long that healthy nodes counted as silent, and their channels were left out with no error.

**Who found it.** An independent model's test of a large fleet.

**How it showed.** In `tools/defects/channel_listing_is_partial.py`, 135 nodes have 10,000 channels each. The listing had 570,000 of them, and held up a bystander for 3 seconds.

**The cause.** Each answer rebuilt the whole set, and nothing limited its size. A round's time ran on while the worker did that.

**The fix.** Each answer is [added](../../../core/node/src/pubsub/tally.rs) to one set, and a total of over 250,000 names or 8 MiB is refused. Time for which the worker itself was late counts as nobody's silence, which also keeps the counts of `PUBLISH` and `NUMSUB` whole.
A listing is refused if a node that answered the round before does not answer it in time.

**The test.** `a_listing_is_whole_or_is_refused_for_its_total`, `a_workers_own_long_turn_makes_no_node_silent` and `a_listing_for_which_a_node_is_late_is_refused`.

**Wrong guesses.** A faster merge alone would leave any other long turn to do the same.

**The cost.** A larger listing needs a pattern. The first listing after a node has died may get `UNAVAILABLE`, and later ones leave that node out until it speaks. No format changed.
