# A replica's new link hid the departure of its master

`import` exited with 0 after the middle of a chain of replicas was promoted, and it now counts a silent replica's links as ended.

**Who found it.** An independent model's test of [the counting of links](../../decisions/import-evidence.md).

**How it showed.** In `tools/defects/import_middle_replica_leaves.py`, the import lacked a trade that the new master had taken.

**The cause.** The last replica's new link counted as a renewal. Its old one never counted as ended, since the middle one no longer reported, so the renewal excused that one's departure.

**The fix.** Every link that a silent server last listed counts as ended. It costs nothing while all of them answer.

**The test** is the script.
