# The listing of a recovery left out deleted keys

A half-applied block that only deleted keys on its anchor was listed with no ID, no key and no write.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** All 40 such blocks were shown as `applied on shard 1: -`.

**The cause.** An anchor's rows are matched to its record by their versions, and a deleted row has none.

**The fix.** The deletions in the record's log entry that belong to no intent are listed as `perhaps WRITE key`.

**The test.** `tools/defects/listing_hides_deletes.py` runs real processes. In Rust: `the_keys_that_an_anchor_has_deleted_are_listed`.

**Wrong guesses.** None was built. To mark the anchor's rows in the entry would be exact, but changes the log's format and does nothing for logs that exist.

**The cost.** Under load a transaction may be shown with its neighbours' deletions too.
