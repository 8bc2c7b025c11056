# A waiting pop failed on a key that it was not served from

A pop that waited for two lists got `WRONGTYPE` if the first became a string and the second got an element.

**Who found it.** An independent model's test of reported bugs.

**How it showed.** In `tools/defects/waiter_gets_wrong_type.py`, the worker got the error and the job stayed, where Redis gives it the job.

**The cause.** The pop was tried again with all of its keys.

**The fix.** It [tries only the key that its look found](waiters-overtaken.md).

**The test.** The script, and `a_pop_tries_only_a_key_of_its_kind_for_which_it_is_first`.

**Wrong guesses.** There were none.

**The cost.** There is none.
