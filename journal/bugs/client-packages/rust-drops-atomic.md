# The Rust client sent an atomic pipeline as bare commands

`insist_on_all` left out the `MULTI` and `EXEC` of a pipeline that was marked `atomic()`.

**Who found it.** An independent model's test of the clients and connectors.

**How it showed.** Up to 16 of 30 audits saw half of a payment.

**The cause.** `exchange` packed the commands one by one.

**The fix.** It sends such a pipeline as a block, and returns the replies within `EXEC`'s.

**The test.** `rust_drops_atomic` and `an_atomic_pipeline_is_sent_as_a_block`.

**Wrong guesses.** None.

**The cost.** None.
