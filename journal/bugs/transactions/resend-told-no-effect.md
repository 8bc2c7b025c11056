# A resend was told that it had no effect

A committed script's resend could get the error for too much CPU time, which says that the ID is unused.

**Who found it.** An independent model's test of clients.

**How it showed.** A script summed one receipt. After thousands more had come, some resends got that error.

**The cause.** The session gave the error without a look at the ID.

**The fix.** The session looks at the ID before it gives any final error that leaves an ID unused, as it does before `NOSCRIPT`.

**The test.** `tools/defects/resend_told_no_effect.py`. `market_resend_gets_noscript.py` takes the same path, whatever the machine's speed.

**Wrong guesses.** None.

**The cost.** That error takes one more round trip.
