# One call in two billion could lose its answer

A caller's tickets now wrap below those that a worker keeps for itself.

**Who found it.** An independent model's reading of the code. It has not been shown on real processes, where that takes 13 minutes of calls for each try.

**The cause.** A ticket begins with a count of 32 bits. The publisher took every ticket whose first 32 bits were ones for one of its own reads, and swallowed the answer. Two crates divided the range by a comment.

**The fix.** `Ticket::FIRST_INTERNAL` divides it, and one function makes the tickets of clients and of the console below that.

**The test.** `no_count_makes_a_ticket_that_is_the_workers_own_or_nobodys`. Other counters have not yet been started near their wrap.
