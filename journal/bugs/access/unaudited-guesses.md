# Guesses at a password went unlogged if the client left at once

A login whose connection closed before the verdict left no line, and it now counts as failed.

**Who found it.** An independent model's test of rights.

**How it showed.** In `tools/defects/unaudited_guesses.py`, 100 wrong guesses left no line and no count. A known password is accepted at once, so the client took 6 ms of silence for a no.

**The cause.** A failure was noted only when the verdict reached its session.

**The fix.** A connection that closes while it waits for a verdict notes a failed login.

**The tests.** The script, and `a_login_that_is_abandoned_counts_as_failed`.

**Wrong guesses.** The thread that hashes could not log it, since it knows neither the user nor whether the session will.

**The cost.** A client that has the right password and gives up early is logged as a failure too.
