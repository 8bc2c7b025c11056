# The Rust client left a watch behind

The Rust client's `call` took `WATCH`, and a later read could move to another connection, where the block then committed without its watch.

**How it showed.** A client with routing sent `WATCH` with `call`, read the wallet with `insist`, and sent `MULTI`, `SET` and `EXEC` with `call`. Another client paid from the wallet in between. On three nodes with no fault, 20 of 30 such blocks committed, and each undid the payment.

**The cause.** [`insist` refused the commands that change a connection](pooled-snapshot.md), but `call` did not, and the two share their connections. `insist` goes to the leader of its key, or to the next node after a failure, and says nothing of it. Later calls follow it there. A snapshot could be left behind in the same way, and a command that was sent again after a failure in mid-block ran by itself.

**The fix.** `call` refuses the same commands, as `redis` does in the Python client.

**The test.** `a_block_does_not_commit_on_a_connection_that_lacks_its_watch`, in `shell/client/tests/stateful.rs`.

**Wrong guesses.** None. The client could instead keep to one connection while a watch, a block or a snapshot is open, but it would have to track each of them through every error.

**The cost.** A program that sent `WATCH`, `MULTI`, `SNAPSHOT`, `CLIENT` or the like with `call` now gets an error, and needs a connection of the `redis` crate for them. Nothing in Tallyport did so.
