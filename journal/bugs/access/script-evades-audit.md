# A script could hide a denial from the audit log, or make one up

A denial was noted where its error was written, and is now noted where its script runs.

**Who found it.** An independent model's review of the journal.

**How it showed.** `redis.pcall('GET', 'vault')` left no line, and `error({err = 'NOPERM ...'})` left one with any text.

**The cause.** The log went by the text of replies, which a script chooses.

**The fix.** A leader leaves any script that is denied a call to its session, which notes the denial once. A script's own errors have a type of their own, whose text nothing looks at.

**What it costs.** A script that catches a denial runs as one across shards does. Until every node is upgraded, a script that is denied at an old leader leaves no line.

**The test.** `the_audit_log_names_who_logged_in_was_denied_or_used_an_operators_powers`.
