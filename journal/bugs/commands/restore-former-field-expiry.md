# `RESTORE` refused a hash whose fields once expired

`RESTORE` refused Redis's layouts with expiries by their type, and it now refuses only a field that has an expiry.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/restore_former_field_expiry.py`, a hash from Redis 8.8 in which nothing expires was refused.

**The cause.** A small hash keeps that layout after its last expiry has gone, and is dumped as RDB type 25.

**The fix.** Types 24 and 25 are read, and each field's expiry must be 0.

**The test.** The script, and `a_hash_in_a_layout_with_expiries_is_read_only_if_no_field_has_one`. Its sample of type 24 was made by hand.

**Wrong guesses.** None.

**The cost.** Nothing.
