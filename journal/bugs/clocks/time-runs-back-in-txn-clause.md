# `TIME` runs back in a field that a clause writes on another shard

This bug is open: a script at its leader is not ordered with a field that a clause of its `TXN` writes on another shard.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it shows.** Three callers each send a `TXN` whose script stores `TIME`, and whose `HSET` clause takes one field on another shard. In 61 to 72 of 500 races, the last to write the field had an earlier time than another. The last release does so too.

**The cause.** `withhold_unordered_time` leaves the script at its leader unless another shard has a script, or a step that `has_order`. A write of a field whose reply is dropped has none, and only a session adds the `Timed` check for it.

**What was tried.** Running such a script in its session was built and measured. It cut 300 callers on a busy key from 29,020 commits in four seconds to 1,038, and would refuse for ever a script of over about 150 dependent reads.

In `f914c2af`, `3aad0691` and `9f376710`, a leader told the time beside such a write only as the anchor, which runs while the attempt holds the field. An independent model's test then found no reversal, against 401 in twelve seconds before. But it showed two worse bugs, so those commits were undone.

- One such `TXN` beside twelve plain ones on the same two fields got `OVERLOADED` at every resend, and never committed. The anchor locks last, which was against the order of the hot keys, so every attempt gave way.
- A write to the caller's own idle hash took the anchor from a busy counter, which fell from about 14,000 commits to 900. Busy sets and sorted sets fell as far.

That attempt also found a second cause in the simulator. A script that waits at the field's own leader keeps its time unless a key's version rises above the hybrid clock's reading, but an intent's anchor can tell a later time and yet choose a lower timestamp. Its fix and its test were undone with the rest.

**What was not tried.** The field's shard could stay the anchor if it made a `Timed` check, but that needs a read before the Prepare, and the time in the vote.

**Why it waits.** The time is told at the script's leader, and the field is written at another. For the two to have one order, either the attempt must hold the field before the time is told, or the field's shard must check that time before it commits. Each way of doing that with today's locks has a cost that is worse than the bug.

| way | what stands in the way |
|---|---|
| The script runs in its session, which checks the time. | It was measured above, at a twenty-eighth of the rate on a busy key. |
| The script's shard is the anchor, and so runs last. | It was built and undone. The anchor is then no longer the hot key's shard, so the attempt locks against the order of hot keys. |
| The field's shard checks the time as the anchor. | A vote must carry the time, and each field must have the time of its last writer, which takes a read before the Prepare. That adds a rule for `TIME` to the coordinator and to the shard. If both shards are participants, it needs a further round too. |

The planned locks for scripts remove the cause. There the cold keys get their intents first, and the script then runs at the hot key's leader, so the time is told while every key is held. That design deletes the special rules for `TIME`, of which the third way would be one more.
It must also mend the second cause above, and tell no time earlier than one that an intent's anchor has told. When it is built, this script should hold.

**The test.** `tools/defects/time_runs_back_in_txn_clause.py` is expected to fail. Its control lets the script make the `HSET` itself, and passes.
