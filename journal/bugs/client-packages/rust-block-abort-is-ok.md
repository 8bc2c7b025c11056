# The Rust client took an aborted block for a success

`run_block` returned `Ok` when it resent a block whose watch had broken.

**Who found it.** An independent model's test of the clients and connectors.

**How it showed.** Ann kept her coins, and the call gave `Ok([])`.

**The cause.** `EXEC`'s reply was nil, which the `redis` crate reads as an empty list.

**The fix.** Any reply but an array is a refusal, with `EXECABORT`.

**The test.** `rust_block_abort_is_ok` and `a_block_whose_watch_broke_is_refused`.

**Wrong guesses.** None.

**The cost.** None.
