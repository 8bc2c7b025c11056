# The Lettuce example misread a reply that was cut

Lettuce decodes a resent command's reply into the output that holds part of the first, and the example used one that kept both.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** 33 of 36 cut points were misread, as in `[[committed], [4, 500]]`.

**The cause.** `ArrayOutput` has no way to start again.

**The fix.** The example has an output of its own, which starts afresh at an outcome's first word.

**The test.** `lettuce_garbles_resent_reply`, which compiles whichever output the example uses.

**Wrong guesses.** None.

**The cost.** The fault is Lettuce's, and remains for its own outputs, such as those of `MGET` and `EXEC`. No reply of the node's can prevent it.

`tools/defects/lettuce_garbles_own_output.py` shows that, and is expected to fail.
