# Survivors elected a leader in a rebuild's term, without its entry

A replica does not help to elect a log that ends in an earlier generation of terms than its own term.

**How it showed.** Seed 1622 of `d6f44150` ended with `ACKNOWLEDGED WRITES ARE MISSING`, 200 ms after `trust-disk`. Only the rebuild's own entry was contradicted, but a write could have followed it.

**The cause.** The rebuilt replica answered another survivor, which took its term. That survivor still had the old voters, and a third one elected it in the next term. So a leader that lacked a committed entry had a term that the rebuilt replica had to obey.

**The fix.** A term of a new generation proves that a rebuild has committed an entry in it. So this is Raft's rule that a leader has every committed entry, applied where no majority holds that entry.

**The test** is `survivors_that_learn_only_the_forced_term_elect_nobody_in_it`, and the mutant is `forced_term_needs_its_entry`. My first form of it rebooted the survivor, and passed without the fix, because a rebooted replica goes by the best log that it has been told of.
