# A script that loops over `SCAN` starves

This bug is open: while other clients create keys, a script that scans many pages before it writes never finishes.

**Who found it.** An independent model's test of the fix for scripts that list keys.

**How it showed.** In `tools/defects/scanning_script_starves.py`, the script gets `ERR script waited for too many replies` after two seconds, as on `f4bd482c`.

**The cause,** as read from the code. A script reserves only once it has written, and only the pages that it has asked for.

**No fix has been tried.**

**The test** is the script, which is expected to fail.
