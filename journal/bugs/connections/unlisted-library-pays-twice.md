# An unknown library was made to repeat its pipeline

A node that was cut off trusted every library but two to resend only what was unanswered, and it now trusts only those that it knows.

**Who found it.** An independent model's test of [the fix for shared connections](callers-stay-on-cut-off-node.md).

**How it showed.** In `tools/defects/unlisted_library_pays_twice.py`, about 800 of valkey-py's 12,000 `INCR`s ran twice.

**The cause.** The node had a list of libraries that repeat pipelines, and valkey-py is a fork of one under another name.

**The fix.** It has a list of libraries that share connections instead. Any other that has written stays connected until it falls quiet.

**The test** is the script.
