# Lifetimes on values of 900 bytes used up the reserve

The first [ration of lifetimes](expiries-eat-the-reserve.md) missed that a short value is written again with its expiry time, and that is now charged.

**Who found it.** An independent model's test of that fix.

**How it showed.** In `tools/defects/lifetimes_rewrite_values.py`, history is off, and about 20,000 `EXPIRE`s left the disks with nothing, so that `GET` and `DEL` failed.

**The cause.** Only the row in the index of expiries was counted.

**The fix.** A change of lifetime is charged all that it logs.

**The tests.** The script, and `full_disks_ration_new_lifetimes_and_large_receipts_by_their_size`.

**The cost.** Renewals are rationed too, once half of the reserve has gone.
