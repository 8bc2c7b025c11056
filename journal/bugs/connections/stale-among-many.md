# Idle connections kept waiting callers refused after a pause

After a pause, callers with more replies than the node could withhold had their writes refused without end. Such a connection is [ended after nine seconds](backlog-outlasts-refusal.md), so that its client connects again. The rest of this entry is from before that.

**How it showed.** In `tools/defects/stale_among_many.py`, four callers with pipelines of a thousand writes share a connection to a node that has nine hundred others. Ten seconds after a pause, every write was still refused.

**The cause.** [Such callers fall quiet](stale-for-callers.md) only if all their replies are withheld, and a connection could hold only an even share of the node's spare memory.

**The fix.** That memory is shared among the connections that still have backlogs. Such a connection may now hold more than an even share, so what is withheld does not count when one is chosen to be closed for want of memory.
Its client [might repeat its writes](resent-after-hang-up.md) if it were. The evidence that ends a backlog is the same.

**The tests** are `connections_without_a_backlog_take_no_share_of_the_memory_for_that` and `a_connection_is_not_closed_for_what_is_withheld_from_it`.

**Wrong guesses.** A node could run nothing, and note where the input stops for a second. But it must read all the input to see that, since silence behind a closed window shows nothing, and that takes about as much memory as the replies.

**The cost.** For 2 seconds, withheld replies may take up to half of the clients' spare memory, however few connections they are for. Once they are let go, those that a client does not take count like any other unread replies. No format changed.

**What is still open.** Callers are still refused until they are idle or connect again if their replies exceed that share or 4 MiB, or if their backlog takes more than about three quarters of a second to arrive.
Replies are withheld for only 2 seconds, and over a second of those must be quiet. Any bound on the bytes or the time leaves some such callers, and with none a node would run out of memory, or never answer a client that does not wait.
The expected failure is `replies_are_withheld_however_many_they_are_and_however_late_their_commands_come`.
