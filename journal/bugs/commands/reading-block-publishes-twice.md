# A block that only read published twice

A block whose script only read also published the messages of tries that were thrown away.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** Many of 200 blocks published two messages, beside a writer.

**The cause.** `d5d086a1` sent such a block as a read that the session checks. Messages go out as soon as a read is answered.

**The fix.** A block that publishes is sent as a transaction, so its shards check it first.

**The test.** `tools/defects/reading_block_publishes_twice.py`.

**Wrong guesses.** None but the cause.

**The cost.** Such a block waits for a dead coordinator's intents.
