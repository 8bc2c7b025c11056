# A crowd of consumers never asked for a second piece

In a long queue every turn came too late for more than the first piece of a slow page, so a late turn now asks at once for the piece that is missing.

**How it showed.** In the protocol test, sixty consumers on one worker ask for a page that [comes in pieces](feed-slow-queue.md), and each reply takes 0.1 seconds more than its bytes do. None had the page after a minute. No answer was wrong.

**The cause.** Every request began by asking for the first piece, to learn which result the shard had. No further round begins after the deadline, and in a standing queue a turn comes only just before it.

**The fix.** A request that has used half of its time [asks for what is missing](../../../core/coordinator/src/download.rs) of a result that the same query has begun. The piece names its result by the digest, as any does.

**The test** is `a_crowd_whose_turns_all_come_late_still_gets_past_a_slow_page`.

**The cost.** Such a request does not know how long a scan takes, so it makes the pieces smaller only if one misses the deadline. No format changed.
