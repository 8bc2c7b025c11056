# Behind a proxy that ends TLS, a backlog passed for new writes

A proxy that decrypted a slow client's abandoned backlog handed it to a resumed node in whole commands, which the node took for new and ran.

**How it showed.** In `tools/defects/late_behind_proxy.py`, HAProxy ends the client's TLS. Thousands of abandoned writes were run, and the last replaced a newer value.

**The cause.** Eight short arrivals that ended with commands [ended a backlog](late-huge-backlog.md). A proxy passes on whole records, and a client that writes each command by itself puts one in each.

**The fix.** That rule is gone, and so is the estimate of a full segment that it needed. How the input is cut up no longer counts as evidence.

**The tests** are `nor_does_a_proxy_that_hands_it_on_in_whole_commands` and `a_backlog_that_arrives_in_whole_commands_is_neither_run_nor_hung_up_on`.

**Wrong guesses.** The rule was kept at first, since without it a busy connection is refused for good. But a refusal has no effect, and this was a wrong answer.

**The cost.** A shared connection that is never quiet [has its writes without IDs refused](stale-for-minutes.md) after a pause, until it connects again. No format changed.

**What no node can see.** Such a proxy also hides that its input has stopped in the middle of a record. If nothing passes it for over a second, what follows is [a write that the network has held back](late-on-the-wire.md).
