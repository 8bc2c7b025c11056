# A lifetime counted from before its command was sent

**What happened.** Beside giant requests, the auditor saw two keys go at least 14 and 27 ms before their time, with no fault. No release had this bug.

**The likely cause,** which was found by reading the code. A worker read the time once for a batch of visits to its connections, and gave it to each session as the origin of lifetimes. If one visit took long, a later one could read a command that had been sent after that time.

**The fix.** The time is read again after each read of a connection. `a_lifetime_counts_from_no_earlier_than_the_read_of_its_command` tests it.
