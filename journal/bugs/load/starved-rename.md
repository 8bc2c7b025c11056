# `RENAME` and `COPY` starved on a key that is written all the time

A command that reads before it writes got `OVERLOADED` from a healthy shard, if its source was written once in each round trip.
[A fair queue](../../decisions/where-scripts-run.md#the-fair-queue) has replaced the timed reservations that are described here.

**How it showed.** In `tools/defects/starved_rename.py`, a few connections add to a counter while another copies it. Most copies were refused, with no effect.

**The cause.** These commands [commit only if what they read is unchanged](../../decisions/commands-that-read-first.md), and otherwise start again. Nothing held the writers back meanwhile.

**The fix.** When a command fails that check 200 ms or more after it began, its shard [reserves](../../../core/shard/src/txn/reservations.rs) the source until the command passes, or for 600 ms.
Meanwhile new writers of that key are refused as busy, and their coordinators try again. A writer that has already waited 500 ms is let through, so that no writer starves in its turn, and a key is not reserved again until it has been free for as long.
A reservation is no lock. The check of the source stays, so no answer depends on it, and a new leader need not know of it.

These are single runs of four seconds on three nodes of a busy machine, with eight connections writing the source and the others repeating the command. No writer was refused in any of them.

| source | commands served, before | after | writes, before | after | slowest write, after |
|---|--:|--:|--:|--:|--:|
| `COPY` of 5 fields | 3 of 4 | 37 of 37 | 18,968 | 12,941 | 0.03 s |
| three `COPY`s of 5,000 fields | 3 of 9 | 39 of 39 | 9,639 | 3,648 | 0.37 s |
| `COPY` of 40,000 fields | 1 of 3 | 10 of 10 | 8,252 | 6,757 | 0.57 s |
| `COPY` of 5,000, whose writers also write its destination | 1 of 3 | 17 of 17 | 2,469 | 1,565 | 0.15 s |
| `SMOVE` | 0 of 2 | 40 of 40 | 7,403 | 19,233 | 0.04 s |

**The tests** are the script, `a_command_whose_source_is_written_after_each_of_its_reads_commits_and_so_do_the_writers`, and the others in [`reservations.rs`](../../../core/shard/tests/protocol/reservations.rs).

**The limit.** A command that needs over 500 ms from one check to the next, or whose source is so overloaded that its writers are that old when they arrive, can still get `OVERLOADED`. A shard reserves at most 32 keys at once.

**An earlier attempt.** A shard that refused a command as out of date then turned away the key's other writers as busy, for four times as long as that try had taken and at most 250 ms, or until the command passed. That is safe, since the check of the source stays. It was run on three nodes, with eight connections adding to the source for four seconds.

| source | with no fix | with the pause | with a rest of three times its length after each pause |
|---|---|---|---|
| 5,000 fields, three copiers | 6 of 9 copies refused | no copy refused, but 3 adds were, and 83% fewer were served | none refused, and 33% fewer adds |
| 5 fields, one copier | 5 copies in all | 1,007 copies, and 88% fewer adds, of which one took 1.7 s | 772 copies, and 75% fewer adds |
| 40,000 fields, one copier | 2 of 3 copies refused | no copy refused, but an add was | 3 of 5 copies refused |

So it either starves the writers in place of the command, or still starves a large command while any client that copies in a loop takes most of a hot key's rate. It was not kept.

**Wrong guesses.** It seemed that the source would have to be locked, in a new phase of the commit. The earlier attempt lacked only the ages: it held writers back from a command's first failure, and however long they had waited.

**The cost.** A client that repeats such a command on a hot key takes up to two thirds of that key's rate, and can delay one of its writes by up to 1.3 seconds. No format changed.
