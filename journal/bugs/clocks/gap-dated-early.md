# Drift dated a missed message before the subscription that it followed

A subscriber could miss a message and stay connected. The node now allows for the drift of both clocks.

**The cause.** A publisher tells a node how long ago it missed a round, and the node closes those who were subscribers then. The age was measured by one monotonic clock and counted back on another, with no margin.
In seed 8201915 of `8ef13f52`, clocks drift by up to 8%. A node with an empty disk started at 18.81 s, and was not a member until 32.4 s. It had missed a round that ended at 19.26 s. At 32.49 s it was told that this was 13.54 s ago, where the truth was 13.23 s, so it kept a subscriber that had come before that round.

**The fix.** The receiver takes a fifth off the age, which covers a tenth for each clock, as elsewhere. It may therefore close a subscriber that came soon after the gap and missed nothing. That subscriber only has to reconnect.

**The test** is `a_gap_is_not_dated_too_early_by_a_fast_sender_and_a_slow_receiver`.
