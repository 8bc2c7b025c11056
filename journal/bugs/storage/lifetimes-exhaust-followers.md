# New lifetimes used up the reserves of full followers

This bug is open: a leader with room does not know how much reserve its followers have left.

**Who found it.** An independent model's test of [the ration of a full disk](full-disks-refuse-deletes.md).

**How it showed.** In `tools/defects/lifetimes_exhaust_followers.py`, about 21,000 `EXPIRE`s took two full disks of 200 MB to nothing, and reads and deletes then got `OVERLOADED`.

**The cause,** as read from the code. With `Reserve::Unknown` each shard may leave 10 MB, however many shards share the reserve.

**No fix has been tried.** Followers could report their reserve with their health.

**The test** is the script, which is expected to fail.
