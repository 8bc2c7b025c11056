# A resend ran its script again and never got its reply

A committed script's resend got `OVERLOADED` every time, if the script could not finish on the data of the day.

**Who found it.** An independent model's test of clients.

**How it showed.** A script across shards collected one letter. After 800 more had come, each resend of its ID ran out of time.

**The cause.** A session worked out all of a command before anything looked at its ID.

**The fix.** A command with an ID looks at that ID before its sixteenth question. If it has an outcome, the command fetches it, which also compares the bodies.

**The test.** `tools/defects/resend_runs_script_again.py`.

**Wrong guesses.** None.

**The cost.** One more round trip for a command that already takes sixteen.
