# A leader that had been suspended served expired keys

A leader whose clocks had all been stopped went by the old time, and it now hears from another node before it judges a lifetime or dates a commit.

**How it showed.** One node is down, so no other can take over, and the leader is suspended for six seconds. In `tools/defects/clock_stopped_read.py` it then returned a key that had three to live.
In `tools/defects/clock_stopped_date.py` it dated a trade too early, and `--since` left it out. `TTL` was too high as well.

**The cause.** [Nothing inside such a node shows that it has slept](clock-stopped-expiry.md). Only a message that another node sent after the client's request can tell.

**The fix.** Every message carries its sender's wall clock. At first the hybrid clock served for this, [which missed some suspensions](clock-sleep-unseen.md).
A request from another node is itself such a message. One from the leader's own node waits for a round of ReadIndex. If a message has then shown a time that is more than 100 ms too far on, the request waits until the wall clocks have been read again.
This is done for a request that meets a key with a lifetime, for a snapshot of a shard that has such keys, and for a commit that is recorded for history or a backup. `TTL` is [held](clock-stopped-expiry.md) like a write that sets a lifetime.

**The tests.** `a_leader_that_was_suspended_with_all_of_its_clocks_serves_no_key_that_expired_meanwhile`, `a_leader_that_was_suspended_serves_a_key_that_is_still_alive`,
`a_commit_is_not_dated_from_before_its_leader_was_suspended` and `no_time_to_live_counts_from_before_a_node_was_suspended`.

**Wrong guesses.** The reply that confirms a read or a commit shows the sleep for nothing, but a write has been logged by then. The hybrid clock cannot simply be believed, since it also leaps when any one node's counter does.

**The cost.** Such a request takes one more round trip if its coordinator is on the leader's node. So do `TTL`, `RENAME` and `COPY`, which read a key's time, wherever they run.
A suspension of less than 100 ms goes unseen, as drift of that size does. So does any in a cluster of one.
