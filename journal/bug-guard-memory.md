# Waiting requests kept long strings in a full cache

A cache now lets go of a long string although requests pin its key.

**How it showed.** Five hundred clients sent transactions with guards on ten of 1,200 strings of 1 MB. A node of 256 MiB with four workers reached 591 MiB.

**The cause.** A request pins its keys while it waits for memory or for a lock. With enough of them waiting, every key was pinned, so no string that had been loaded could leave.

**The fix.** A pinned key sheds its long string, as a large hash sheds its fields, if the engine has it and it has no recent versions. Every request already loads what it lacks just before it runs.
That node then reached 264 MiB. Similar runs reached up to 303 MiB, and the cause of what is left is not established.

**The test.** `a_long_string_that_an_intent_pins_is_shed_and_its_commit_is_right_all_the_same`.

**Wrong guesses.** The memory that is set aside for loads was not at fault. It bounds what is on its way in, and is given back once that has come.

**The cost.** Strings that do not fit are read again and again, where they used to stay beyond the bound. In that case commits fell from 1,900 a second to about 50, and the rest were answered `OVERLOADED`.
