# A script ended at a zero byte

A zero byte in a comment cut a script short, so a debit committed without its credit.

**Who found it.** An independent model's test of what the code assumes of its libraries.

**How it showed.** A script from a template named an item's binary ID in a comment. Only the lines before it ran, and there was no error.

**The cause.** Luau's lexer takes a zero byte for the end of the source.

**The fix.** A source with a zero byte is refused, and the error names its line.

**The test.** `tools/defects/script_ends_at_zero_byte.py`, and `a_script_with_a_zero_byte_does_not_run_in_part`.

**Wrong guesses.** None.

**The cost.** Redis runs such a script, and Tallyport does not.
