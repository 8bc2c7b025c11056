# TypeScript fenced another ID than the one that it ran

An ID that held an escaped binary name was sent as one string of bytes by `run`, and as another by `outcome` and `peek`.

**Who found it.** An independent model's test of the fixes to the clients.

**How it showed.** `outcome` said `fenced` of payments that had committed, so they were made again.

**The cause.** `Transaction.command` unescaped every word but the ID.

**The fix.** The ID is converted like any other word, and `near` measures those bytes.

**The test.** `typescript_fences_other_id`.

**Wrong guesses.** None.

**The cost.** None.
