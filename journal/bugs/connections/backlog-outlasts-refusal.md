# The end of a slow backlog replaced a newer value

A backlog expired nine seconds after a pause, so abandoned writes that took longer to arrive were run as if they were new.

The signs that this entry lists, and their tests, have since been replaced by [one rule](../../decisions/hanging-up.md).

**Who found it.** An independent model's test of disks and earlier reviews.

**How it showed.** In `tools/defects/backlog_outlasts_refusal.py`, a client on a link of 1 Mbit/s abandons 1.6 MB of writes to a paused node, and sets the last key through another node. Over 300 of them ran, and the acknowledged value was lost.

**The cause.** Commit `6d54057b` gave backlogs a time limit, to end the refusals of [connections that are never quiet](stale-for-minutes.md). Time is no evidence that a backlog has ended.

**The fix.** No time ends a backlog, so no write that may have been abandoned is ever run. A connection that is still refused after nine seconds is ended instead, outside any block, and with all that was read answered.
A client that is sending one long pipeline [would repeat it](resent-after-hang-up.md), so the node first wants one of four signs that it is not.

- The input has paused eight times for a quarter of a second between whole commands.
- It mostly arrives as small, whole commands. This sign was later [replaced](resent-short-lines.md).
- The client has taken 64 MiB of replies, and so reads while it sends.
- It has sent over 1 GiB, which is the limit for a pipeline whose replies are unread.

**The test.** `callers_that_never_fall_quiet_are_refused_until_their_connection_is_ended`, `it_is_not_ended_within_a_block` and `one_long_pipeline_is_refused_to_its_end_and_never_hung_up_on`.
Three older tests required that a write be run after nine seconds, which was the bug. They require that it be refused.

**Wrong guesses.** Closing every such connection would trade the lost write for repeated ones. Closing none would bring back the endless refusals. The signs are too weak to let a write run, since a proxy can make them, and so they only choose between a refusal and a hang-up.

**The cost.** A busy connection may be closed once after a pause. One that is never quiet and gives none of the signs is refused until it does either, or reconnects. One that writes only with IDs keeps its backlog while it is busy, so its first write without one is refused.
A pipeline that does give a sign, and takes over nine seconds to send, meets a broken connection, as it would if the node had died. What a client resends on a new connection is new to the node. No format changed.
