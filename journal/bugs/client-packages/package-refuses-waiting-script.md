# The packages took a passing error of a script for final

A resend met a limit that leaves its ID unused, and the packages reported a failure although the first copy then committed.

**Who found it.** An independent model's test of the clients.

**How it showed.** `run` raised "script waited for too many replies, and had no effect", and the frozen node then woke and paid.

**The cause.** The packages named one such error, and the node had gained others.

**The fix.** After a copy that may have run, all four give up with `Unsettled` on any error that begins with `ERR script`, and on the refusal to list keys.

**The test.** `tools/defects/package_refuses_waiting_script.py`.

**Wrong guesses.** None.

**The cost.** None.
