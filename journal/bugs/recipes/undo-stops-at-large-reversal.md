# undo.py stopped at a large reversal

A reversal that was too large for one request ended the script, so it never reached the older transactions.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** Every run ended in a traceback that named no transaction.

**The cause.** The reversal was sent outside the `try` that reports refusals.

**The fix.** It is sent inside it.

**The test.** `undo_stops_at_large_reversal`.

**Wrong guesses.** None.

**The cost.** None.
