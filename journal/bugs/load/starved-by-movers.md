# `COPY` still starved beside `SMOVE`

A command that reads first got `OVERLOADED` from a healthy shard, if the writers of its source also read first.

**How it showed.** In `tools/defects/starved_by_movers.py`, eight connections move members in and out of a set while another copies it. Eight copies of ten were refused, with no effect.

**The cause.** A [reservation](starved-rename.md) could not tell its own command from any other that reads first. It held none of them back, and ended when the first of them passed.

**The fix.** A [reservation](../../../core/shard/src/txn/reservations.rs) keeps its command's deadline. A command whose deadline is over 100 ms later is treated like any other writer, and does not end it. As before, no answer depends on a reservation.

**The tests** are the script and `a_later_command_that_reads_first_neither_passes_a_reservation_nor_ends_it`.

**Wrong guesses.** None.

**The cost.** In one run of five seconds, 23 copies of 23 were served instead of 1 of 4, and 4,226 moves instead of 5,036. With no copies there were 5,572 moves instead of 7,176, on a machine too busy to tell whether that is noise. No move was refused.
If one try takes 100 ms longer to reach the shard than the one before, its own reservation can hold it back until it is 500 ms old. No format changed.
