# `EXPIRE key 0` deleted a string that held a later time

The leader compared times only on fields and members, and a deleted string has none.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it showed.** One script across shards stored `TIME` in a string, while another ended it with `EXPIRE key 0` and noted its own time. In about half of 1,000 races, the string was deleted with an earlier time than it held. The last release does so too.

**The cause.** The [fix for collections](time-runs-back-after-expire-zero.md) gave the key a `Timed` check, but `is_overtaken` asked the undo log only if a field or member had changed.

**The fix.** It also asks when the value is replaced or deleted as a whole. The undo log already counted any write of a string. The change can only refuse more tries, and those run again.

**The tests** are `tools/defects/expire_zero_deletes_later_string.py`, which failed before the fix, and `a_script_runs_again_if_its_lifetime_would_delete_a_later_string`.

**The cost.** Such a script runs again if the string has been written meanwhile, as it does with `DEL`. No format changed.
