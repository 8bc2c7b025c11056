# Python could not report a commit that had read a binary value

With `decode_responses`, `run`, `outcome` and `peek` raised `UnicodeDecodeError` for such a transaction.

**Who found it.** An independent model's test of the clients and connectors.

**How it showed.** Ann had paid, and no call would ever say so.

**The cause.** redis-py decoded the outcome strictly.

**The fix.** The package reads an outcome as bytes, and decodes each value that it can.

**The test.** `python_cannot_read_commit` and `test_a_value_that_cannot_be_decoded_does_not_hide_a_commit`.

**Wrong guesses.** None.

**The cost.** None.
