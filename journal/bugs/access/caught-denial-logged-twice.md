# A denial that a script caught was logged twice

A script that had been noted in the audit log was noted again when a later run ended with `NOPERM`.

**Who found it.** An independent model's test of scripts.

**How it showed.** In a block, a script caught a denial, and then made a call whose reply it ignored and which failed. The log had two equal lines.

**The cause.** The first run ended well, and [noted the denial](script-evades-audit.md). Its commit failed, so the script ran again and ended with `NOPERM`, which was noted as it was written.

**The fix.** The denial of a script that has its line already is marked as such, and is written without another.

**Wrong guesses.** That the mark was enough. A connection's pipeline kept only the text of a script's error, so the second line came back as soon as the script had been stored. For the same reason, a `NOPERM` that a script had raised itself was logged. The pipeline now keeps the error whole.

**The test** is `tools/defects/caught_denial_logged_twice.py`.

**The cost.** None.
