# A large write was held back until it was too late to start

A large write to a reserved key could get `OVERLOADED` from an idle shard. Such a writer has since been made to wait at the shard, in [the key's queue](../../decisions/commands-that-read-first.md), which also removed the limit below.

**How it showed.** In a scripted test, a `SET` of 200,000 bytes beside one [starved command](starved-rename.md) was refused in the 24th round. No answer was wrong.

**The cause.** A writer was held back until it was 600 ms old, and could then pause until it was nearly 1.5 seconds old. But a large write must start within 1.4 seconds.

**The fix.** A writer is [held back](../../../core/shard/src/txn/reservations.rs) only until it is 500 ms old. The shard cannot tell which writes are large, since it may see only a small part of one.

**The test** is `a_writer_that_is_held_back_comes_back_in_time_however_large_it_is`.

**The limit.** The pause also grows with the time that the refusal takes to arrive. If that is over 70 ms, a large write can still come back too late.
`a_large_writer_comes_back_in_time_although_refusals_are_slow` showed that with 200 ms, at which a small write is still served.

**Wrong guesses.** None.

**The cost.** A command is now sure of its source for 500 ms instead of 600. No format changed.
