# Python raised a login error for a commit

An error among a commit's values was raised if it read like `NOAUTH`, `WRONGPASS` or `LOADING`.

**Who found it.** An independent model's test of the fixes to the clients.

**How it showed.** A fee was charged, while `run`, `outcome` and `peek` raised `AuthenticationError` or `Unsettled`.

**The cause.** redis-py's parser raises any error that it counts as a connection's, even from within an array.

**The fix.** The package's parser keeps such an error as a `ResponseError`, and raises it only if it is the whole reply.

**The test.** `python_refuses_committed` and `test_an_error_among_the_values_does_not_hide_a_commit`.

**Wrong guesses.** None.

**The cost.** Each reply takes one more call in Python.
