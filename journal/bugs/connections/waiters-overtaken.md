# A later blocking pop was served first

A pop of several keys, or one near its timeout, took an element for which another client of its node had waited longer.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/waiters_overtaken.py`, a later pop of two keys took the first waiter's job 7 to 9 times of 10, and one near its timeout 5 to 7 times.

**The cause.** A pop looked only at the keys for which it was first in line, but then tried all of its keys. Its last look ignored the line.

**The fix.** A pop that has waited tries only one key, which its look found and for which it is first. That holds for its last look too.

**The test.** `a_pop_tries_only_a_key_of_its_kind_for_which_it_is_first` covers lists and sorted sets.

**Wrong guesses.** The last look was meant to spare a pop a timeout beside a list that has elements, but those elements may be owed to others.

**The cost.** A pop can time out while the line before it is still being served. No format changed.
