# Refused input got replies that were to be skipped

A node whose spool was full refused `CLIENT REPLY` aloud, so its client took every later reply for another command's.

**Who found it.** An independent model's test of clients.

**How it showed.** In `tools/defects/full_spool_answers_skipped.py`, two payments took effect and seemed to get `OVERLOADED`.

**The cause.** Refused commands were only counted, and each got a reply. Nor did a refusal use up an earlier `SKIP`.

**The fix.** `CLIENT REPLY` is obeyed at its place among the refusals, and each refusal counts as a command.

**The test.** The script, and `refused_input_gets_only_the_replies_that_its_client_expects`.

**Wrong guesses.** There were none.

**The cost.** There is none.
