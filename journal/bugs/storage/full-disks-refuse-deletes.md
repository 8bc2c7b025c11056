# Full disks refused the deletes that would cure them

The first [ration of history](expiries-eat-the-reserve.md) took no account of the reserve, and it now applies only when the reserve is short or unknown.

**Who found it.** An independent model's test of that fix.

**How it showed.** In `tools/defects/full_disks_refuse_deletes.py`, history is on, and plain `DEL`s were refused after 21,000 keys, with nearly all of the reserve left. In `full_disks_refuse_lifetimes.py`, so was `EXPIRE` after 33,600.

**The cause.** The bucket of `3912915c` had a fixed size.

**The fix.** A leader whose own disk is full, and has half of its reserve, charges nothing but receipts. With less than half it charges eight times as much. Followers [tell it of theirs](lifetimes-exhaust-followers.md).

**The tests.** The first script holds. The second is still expected to fail: with a reserve of 20 MB, the last 10,000 of its 60,000 lifetimes are refused, since half of that reserve has gone.

**Why that is left.** The space is really gone. In that script 48,000 lifetimes made the engine 6.8 MB larger, which it still was 13 seconds later, and left 11 MB free.
The other 12,000 would leave about 9 MB, of which the next compaction of level 0 may need most. A larger ration would only bring back [the outage](lifetimes-exhaust-followers.md).
The log then held 22 MB, so cutting it below its budget might make room. That was not tried, since the log's library frees nothing below the threshold with which it was opened.

**The cost.** Deletes and lifetimes may use half of the reserve.
