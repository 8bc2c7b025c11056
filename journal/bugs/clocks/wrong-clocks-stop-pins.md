# Several wrong clocks stop every snapshot

This bug is open: no snapshot or backup can begin while leaders differ by over ten seconds about a key's expiry.

**Who found it.** The simulator, in the work on [keys that expire together](../../decisions/whole-keyspace.md).

**How it shows.** One leader takes the time to be an hour later than the others, and deletes a key by it. A pin is refused until the clocks agree. At five seconds it is made.

**The cause.** A pin names the time through which keys have gone, and the other leaders will not reach that time for an hour.

**Why it is open.** Reads and transactions disregard such a time, and so can [see one key gone and another present](two-wrong-clocks-part-expiries.md). No fix for pins has been tried.

**The test.** `a_pin_is_made_although_leaders_differ_by_an_hour_about_an_expiry` is expected to fail.
