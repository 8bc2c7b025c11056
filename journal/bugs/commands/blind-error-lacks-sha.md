# The error of a call that a script ignored could lack its SHA and line

A failure that had gone by the second run, and was back at its commit, was reported in the words of that commit.

**Who found it.** An independent model's test of scripts.

**How it showed.** Beside a writer that kept turning a counter into a word and back, 89 of 97 errors named no script.

**The cause.** A script [runs again to find the call at fault](blind-call-gets-other-error.md), but only once, since a failure that no read can show would otherwise repeat until the deadline.

**The fix.** From that run on, each call that may fail and whose output has been read is checked at the commit, as if the script had looked at it. A failure that comes back is then a conflict, after which the script reserves the key and runs again.

**The tests** are `a_blind_call_whose_failure_goes_and_comes_back_is_told_with_its_line` in the simulator, and `tools/defects/blind_error_lacks_sha.py`.

**The cost.** After such a failure, a script's adds conflict with those of others. An error still has no SHA under an ID.
