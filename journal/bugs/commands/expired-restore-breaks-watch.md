# Restoring a key whose time had passed broke a watch

`RESTORE ... ABSTTL` with a past time made the key and deleted it, and now makes nothing.

**Who found it.** The seeded comparison with Redis, at seed 168.

**How it showed.** `EXEC` answered nil after such a `RESTORE` of a watched key that did not exist. Redis runs the block.

**The cause.** The two steps counted as a write, though they left nothing.

**The fix.** Only the old key is deleted or checked for. It costs nothing.

**The test.** `test_restoring_a_key_whose_time_has_passed_breaks_no_watch`.
