# A node that started with a fast wall clock could put an effect before its cause

A node's hybrid clock no longer starts at its own wall time, but follows its peers or the time that several clocks agree on.

**How it showed.** In `tools/defects/fast_start_reorders.py` a node restarts an hour fast. One shard's leader hears from it and another does not, and a snapshot then shows the later of two writes without the earlier.

**The cause.** Each hybrid clock started at its node's wall time, and every clock that hears a later one follows it. Until all had heard, timestamps did not follow real time.

**The fix.** A clock starts from zero, and follows its peers from their first message. When the node first has a second opinion on the wall time, its clocks move up to that time if they are still over two seconds behind it, as they are when a whole cluster starts. A leader already waited for that second opinion.

**The test.** `no_clock_leaps_when_a_node_starts_with_a_fast_wall_clock`. The simulator still starts hybrid clocks at their own wall times in the seeds whose wall clocks are seconds or hours apart, since that is how it shows that the five promises need no agreement.

**Wrong guesses.** This was first put down to the lack of a timestamp oracle. That is true only of clocks that [drift apart](../clocks/effect-before-cause.md) while their nodes cannot talk.

**The cost.** A coordinator that has heard from nobody gives its first attempt a timestamp that is too old, and must make another.
