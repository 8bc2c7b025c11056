# A dead backup's lease never lapsed

Each new leader gave a lease its full five minutes again, so leaders now log what is left.

**How it showed.** It was found by reading the code. A shard whose leader changed every few minutes would record, and keep, every change for ever.

**The cause.** A lease's age was only in its leader's memory.

**The fix.** The leader [counts each lease down](../../../core/shard/src/history/leases.rs) once a second, and logs that.

**The test.** `a_lease_lapses_although_no_leader_lasts_as_long`.

**Wrong guesses.** A logged wall time would be simpler, but one fast clock would then end every backup.

**What it cost.** A shard with a lease logs a few bytes a second. A leader that lasts less than a second counts nothing.
