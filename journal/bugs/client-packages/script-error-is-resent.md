# A script's own error was taken for a temporary one

The Python and Rust packages resent a request whose final error was a word such as `UNKNOWN_ITEM`.

**Who found it.** An independent model's test of the clients and connectors.

**How it showed.** The call ended `Unsettled`, after all its patience.

**The cause.** They matched the beginning of the error's first word.

**The fix.** They match the whole word, as the other two do.

**The test.** `a_scripts_error_that_only_begins_like_a_temporary_one_is_final`, in both languages.

**Wrong guesses.** None.

**The cost.** None.
