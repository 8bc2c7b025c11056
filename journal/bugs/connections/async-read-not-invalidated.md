# ASYNC escaped CLIENT TRACKING and CLIENT REPLY SKIP

A key that was read with `ASYNC` was never invalidated, so a client's cache stayed stale, and a reply that was to be skipped was sent.

**Who found it.** An independent model's test of connections.

**How it showed.** `tools/defects/async_read_not_invalidated.py` shows both.

**The cause.** Both modes acted when a command ended, and an `ASYNC` command ends before it is answered.

**The fix.** Such a command keeps its invalidation, and whether it is skipped, until its reply is written.

**The test.** The script, and `core/redis/tests/modes.rs`.

**Wrong guesses.** Refusing `ASYNC` in those modes is simpler, but the refusal of a skipped write would itself be skipped, and the write would vanish.

**The cost.** There is none.
