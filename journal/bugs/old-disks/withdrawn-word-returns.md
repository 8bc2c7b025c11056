# A restart did not take back an operator's word

A word that had changed nothing outlasted its process, because some earlier word had fenced a node.

**Who found it.** An independent model's attempt to break [the fix that stores the word](wait-ends-under-plan.md).

**How it showed.** An old disk was trusted, and restarted to withdraw that. It later made a majority, and 200 acknowledged keys were set aside.

**The cause.** Any fenced member that still held a replica counted as the effect of the word.

**The fix.** The word notes who was fenced when it was given, and only others count.

**The test.** `tools/defects/withdrawn_word_returns.py`.

**Wrong guesses.** None.

**The cost.** None.
