# The Python client lost a watch in a read

After a read that timed out or could not be decoded, the Python client sent a watched block on a new connection, where it committed without its watch.

**How it showed.** A pipeline of `client.redis` watched a wallet of 100 and read it. Its node then stood still, and a second read raised `TimeoutError`. Another caller paid 50. The first read again, and its block set the wallet to 70, which undid the payment. With `decode_responses`, a caller who caught the `UnicodeDecodeError` of a binary value did the same with no fault at all.

**The cause.** redis-py drops its connection after any read that does not finish, and connects again at the next command. It means to raise `WatchError`, but does so only for a connection's own errors, and only after an `UNWATCH` that can time out too. Otherwise the pipeline still believes that it watches. This is a sibling of [the Rust client's bug](watch-left-behind.md).

**The fix.** The package's pipeline notes any failure that leaves it watching, unless that is the node's error reply or an argument that could not be encoded. `execute` then sends nothing, resets the pipeline, and raises `ConnectionError`.

**The test.** `test_a_block_does_not_commit_without_its_watch_after_a_read_that_timed_out` and `test_nor_after_a_value_that_could_not_be_decoded`, in `clients/tests/test_python.py`.

**Wrong guesses.** `WatchError` would be the natural error, but `transaction()` would then run for ever if one of its values can never be decoded.

**The cost.** A caller who begins again after such a failure, without resetting its pipeline, gets one needless `ConnectionError`. Stock redis-py still has the hazard, so reset its pipeline after any error.
