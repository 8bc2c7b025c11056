# An upgraded node refused the resend of a committed script

A resend got an error instead of its first reply if the previous release had committed a script that this one refuses.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** A `TXN` and a block whose script ended in a zero byte, and a `TXN` with over 1 MiB of sources, were resent through an upgraded node and refused.

**The cause.** Those refusals, and that of `@native`, were made while parsing, before the ID was looked at.

**The fix.** They are made as the request runs, where an error that leaves an ID unused first looks for the ID's outcome.

**The test.** `tools/defects/upgrade_refuses_resend.py`, which takes the previous release as its second argument, and otherwise uses fenced IDs.

**Wrong guesses.** None.

**The cost.** In a block, such a script is queued, and `EXEC` gives the error.
