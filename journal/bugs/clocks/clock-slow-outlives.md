# A slow clock let expired keys be read

While only two clocks ran and differed, a key was served until the earlier said that its time had come, and it is now refused once either does.

**How it showed.** In `tools/defects/clock_slow_outlives.py`, one node is down and one clock is a year slow. Six keys that had two seconds to live were all read after five, through the node with the right clock.

**The cause.** Of two clocks that differ, [the earlier decides what is deleted](clock-lone-memory.md), and reads went by it too.

**The fix.** A leader serves a key only if its time is after the latest that the time can be, and deletes it only if [clocks have shown a later one](clock-small-leap.md). In between, a request waits.
Once clocks have differed for half a second it is refused at once, with `UNAVAILABLE` and no effect, so that it holds up no other. A leader that has only its own clock knows of no key with a lifetime that it is alive.

**The tests.** `a_key_expires_on_time_although_its_leader_has_a_wrong_clock`, `only_a_key_that_two_clocks_differ_about_is_refused_and_nothing_happens_to_it` and `no_snapshot_is_pinned_with_a_key_that_may_have_expired`.
The simulator checks again, at every skew and with a wrong clock, that a read sees no key just after its time.

**A wrong guess.** That live keys could still be served beside a fast clock. Two nodes see the same whether one's counter has leapt two hours or the other's has stood still for two hours, and a key that had an hour is alive only in the first case.
So the scripts with a fast clock now allow a refusal, and count the keys again when the third node is back.

**The cost.** While only two nodes run and one clock is fast, every request that names a key whose time is before that clock's is refused, even a `SET` or `DEL`. So are `SCAN`, `KEYS` and `FLUSHALL` if they meet one, and `SNAPSHOT BEGIN` gets `OVERLOADED`.
Keys without a lifetime, and backups, are served as before.
