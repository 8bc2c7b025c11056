# No reader of history got past a large transaction over a slow link

A large record was dropped when it arrived, or was sent several times, and it is now sent once and kept, in pieces if it cannot come within a deadline.

**How it showed.** In `tools/defects/feed_slow_link.py`, a record of 7 MiB takes 1.3 seconds to cross a link of 45 Mbit/s. `CHANGES` and `HISTORY KEY` got `OVERLOADED` every time.

**The causes.** The leader's pongs were behind the record in the network, so the coordinator gave the leader up. Since [the fix for crowds](feed-crowd-memory.md) the request then lost its turn, and dropped the record when it came.
The other cause was older. A link drops a large message while a copy of it is queued, but two answers to one query differ in their shard's clock. So each resend queued the record again, and the next request waited behind those.

**The fix.** A request [keeps its turn](../../../core/coordinator/src/tasks/broadcast.rs) while a shard that it has asked is silent, until that counts as an outage. Answers to the same query of history [count as copies](../../../core/model/src/messages/transport.rs).

**The tests.** `a_large_page_is_kept_although_its_leaders_pongs_were_behind_it`, the one after it, and `a_later_answer_to_the_same_query_of_history_is_a_copy`.

**Wrong guesses.** Keeping the turn was not enough, since the copies then filled the link.

**The cost.** When a leader dies during a page, the other readers of history on that worker wait for its successor, for up to 1.7 seconds.

**A slower link.** A record that took longer than the deadline to cross still could not be read, except through its leader's node. It is now [fetched in pieces](feed-slow-queue.md), which outlast their request.
The tests are the simulator's `a_record_of_the_feed_is_read_although_it_takes_longer_than_a_deadline_to_arrive`, and `tools/defects/feed_slower_link.py`.
