# A script was refused as if for good, and then committed

The error for a long chain of reads was an `ERR` that left its ID unused, so a stock client took it for final while another copy could still pay.

**Who found it.** An independent model's test of the clients.

**How it showed.** A frozen node held the first copy of a `TXN`. The resend found a long queue, and got "ERR script waited for too many replies, and had no effect". The queue shrank, the node woke, and the first copy paid. `f4bd482c` answers `OVERLOADED`.

**The cause.** Naming the limit had also changed the code of the error. Whether a try runs out of time depends on the data, on other writers and on load, so it says nothing of another copy.

**The fix.** The error is an `OVERLOADED` again, and its words still name the limit. The packages keep their rule for `ERR script`, which the limits on CPU time and on the size of scripts need.

**The test.** `tools/defects/stock_client_told_no_effect.py`, and `a_chain_of_reads_that_could_never_end_in_time_gets_an_error_that_names_the_limit`.

**Wrong guesses.** Recording the error as the ID's outcome was weighed and not tried. A `TXN` would then get only `aborted error`, which names no limit, and load or [a busy key](one-write-refuses-long-script.md) could use up the ID of a sound script.

**The cost.** A client resends a chain that can never end until its own deadline, as with `f4bd482c`. That [reopens a lesser bug](../load/market-large-order-overloaded.md).
