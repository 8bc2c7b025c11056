# A new subscriber heard a backlog with holes

A gap now also closes a subscriber that came after the missed message, if it is given one that may be as old.

**Who found it.** It was argued while [the hole of a leaver](leaver-escapes-gap.md) was being fixed, and then shown on real processes.

**How it showed.** In `tools/defects/newcomer_hears_backlog_with_hole.py`, clients subscribe as their node wakes from a pause of two seconds. Of 80, up to 50 heard counts such as 3, 5, 7, 9 and 11, and stayed open. `46479ff47` has that too.

**The cause.** A gap closed only those that had subscribed when the missed message was published. But a node that wakes finds older rounds in its sockets, and gives their messages to whoever has subscribed since. One publisher had kept sending, while the other had left the silent node out.

**The fix.** A gap closes every subscriber that has heard a message, and any other that is then to be given one which came before the gap showed. A backlog may also be read after the gap. So for 30 seconds, the message of a transaction that began without this node's answer closes its receivers.

**The cost.** After a cut or a pause, a subscriber that has come back can be closed again, once for each publisher's gap and while backlogs are read. No format changed.

**The test.** `a_subscriber_that_came_after_a_missed_message_is_closed_if_it_gets_an_older_backlog`, and the mutant `backlog_after_gap_closes`.

**What is left in theory.** Three transactions on one key are all announced just before a pause, and only the second one's commit is missed. If the node sees that gap, then a subscription, and only then the other two commits, it gives them out. No run has shown that.
