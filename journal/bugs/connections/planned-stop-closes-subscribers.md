# A planned stop closed every subscriber of the cluster

About four seconds after SIGTERM of a node that had ever published, all other nodes closed their subscribers, which then missed the messages of healthy publishers.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/planned_stop_loses_messages.py`, a subscriber of another node was closed. In `planned_stop_freezes_fair_lock.py`, Redisson's free fair lock was granted to nobody for 30 seconds. Release 0.2.0 passes both.

**The cause.** Since [silence counts as a loss](messages-lost-in-silence.md), a receiver could not tell a publisher that had stopped from one that had died with messages.

**The fix.** Once a stopping node's clients are closed, each worker that has sent a round refuses further messages. When it has none queued, and no transaction that publishes is under way or in doubt, it sends a `LastRound`.
That names the last round which published, as every round does, so a node that has missed one still closes its subscribers. Otherwise the node has had all that the worker will ever publish, and stops expecting rounds from it.
If the last round is lost, or cannot be sent within a second, silence closes the subscribers as before. It is not sent until the upgrade is finalized, and until then silence closes nobody.

**The cost.** There is one new message. A stop takes one more round trip, or 0.4 s if another node has just died, and at most a second more. A node that is killed still closes all subscribers.

**The tests** are the two scripts, `a_last_round_is_sent_only_if_the_gate_is_open_and_no_message_can_be_lost`, `silence_after_a_last_round_is_no_gap_but_a_round_missed_before_it_is` and the simulator's `a_publisher_that_stops_in_good_order_closes_only_a_subscriber_that_has_missed_a_message`.
