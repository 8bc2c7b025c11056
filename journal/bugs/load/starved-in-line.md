# A short queue for a hot key starved some of its clients

A key that could serve all of its clients in under a second refused some of them with `OVERLOADED`, because of a rule that was meant for overload. That rule, and the test of it, have since given way to [the leader's line](../../decisions/leader-lines.md).

**How it showed.** In `tools/defects/starved_in_line.py`, 18 connections overwrite the same two keys on nodes that are 3 ms apart. Before [the fix for races](unanswered-racers.md), none waited for much over a second. After it, 7 of 274 were refused after two seconds, and with 24 connections 18 of 279.

**The cause.** A key refused further exclusive holders once eight were waiting and the oldest was 75 ms old, which is three turns at that distance. The refused one paused for longer each time, and every place that came free went to the next transaction of a client that had just been served.

**The fix.** That rule now applies only to a key that is overloaded: one for which, within the last two seconds, 32 were waiting and the oldest had used half of its time. Other keys serve in order of age, as they used to.

**The tests** are `a_queue_that_can_serve_everybody_in_order_refuses_nobody` and `a_queue_for_exclusive_holders_takes_no_more_once_it_is_overloaded`.

**Wrong guesses.** Letting in whoever is older than every waiter still starved 8 of 265 with 24 connections. Removing the rule cured the script, but overload seed 900000100 then committed 12 a second, and it must commit 13.

**The cost.** That seed is slower to shed its backlog. It commits 19 a second where it did 21, and gives 70% of its goodput in the surge where it gave all of a lower capacity. No format changed.
At the edge of a key's capacity the rule still refuses more than order of age would. With 36 or 38 connections in that script it refused 12% to 22%, and without it 2% to 6% ran out of time.
Letting in whoever is older than every waiter did not cure that. Nor did waiting until the oldest has used 1.75 seconds, which left that seed 16 commits a second.
