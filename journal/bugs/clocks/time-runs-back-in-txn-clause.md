# `TIME` runs back in a field that a clause writes on another shard

A script at its leader was not ordered with a field that a clause of its `TXN` wrote on another shard.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it shows.** Three callers each send a `TXN` whose script stores `TIME`, and whose `HSET` clause takes one field on another shard. In 61 to 72 of 500 races, the last to write the field had an earlier time than another. The last release does so too.

**The cause.** `withhold_unordered_time` leaves the script at its leader unless another shard has a script, or a step that `has_order`. A write of a field whose reply is dropped has none, and only a session adds the `Timed` check for it.

**What was tried.** Running such a script in its session was built and measured. It cut 300 callers on a busy key from 29,020 commits in four seconds to 1,038, and would refuse for ever a script of over about 150 dependent reads.

In `f914c2af`, `3aad0691` and `9f376710`, a leader told the time beside such a write only as the anchor, which runs while the attempt holds the field. An independent model's test then found no reversal, against 401 in twelve seconds before. But it showed two worse bugs, so those commits were undone.

- One such `TXN` beside twelve plain ones on the same two fields got `OVERLOADED` at every resend, and never committed. The anchor locks last, which was against the order of the hot keys, so every attempt gave way.
- A write to the caller's own idle hash took the anchor from a busy counter, which fell from about 14,000 commits to 900. Busy sets and sorted sets fell as far.

That attempt also found a second cause in the simulator. A script that waits at the field's own leader keeps its time unless a key's version rises above the hybrid clock's reading, but an intent's anchor can tell a later time and yet choose a lower timestamp. Its fix and its test were undone with the rest.

**What was not tried.** The field's shard could stay the anchor if it made a `Timed` check, but that needs a read before the Prepare, and the time in the vote.

**The fix.** The time is told at the script's leader, and the field is written at another. For the two to have one order, the attempt must hold the field before the time is told, as it does if the script's shard is the anchor.
So that shard is now the anchor unless another has a hot key. In that case the time is withheld, and the session tells it and checks it. The earlier attempt forced the anchor, and so locked against the order of hot keys. This one lets the order of locks choose, and decides about the time afterwards.
The second cause is mended too. A waiting script is told a new time if one of its keys has been written in or after the batch in which it was told the last, whatever the key's version.

**The test.** `tools/defects/time_runs_back_in_txn_clause.py`, `a_participant_tells_no_time_beside_a_write_of_a_field` and `a_script_that_waits_for_a_lent_key_is_told_a_later_time_than_the_borrower`.

**The cost.** If the script's key and the field are both hot, and the field is locked last, the script runs in its session.
