# Fields that collide could take a node far past its memory

A scan could not end among fields that share a place, so one `HSCAN` of colliding names loaded a whole hash of 300 MiB.

**How it showed.** `tools/defects/colliding_fields.py` took a node with `--memory 256MiB` to 966 MiB.

**The cause.** A field's place is an unseeded hash of its name, and a cursor is a place. `SCAN` had the same fault with keys that share a cursor.

**The fix.** A [slice](../../../core/shard/src/eval/edit.rs) ends before a place that holds more than 1,024 fields or 4 MiB, and loads no more of it. A slice that starts there is refused, so no field is skipped in silence.
A [key scan](../../../core/shard/src/keyspace/scan.rs) does the same at 8 MiB of names. Chance comes nowhere near either limit.

**The tests.** `a_slice_stops_short_of_fields_that_were_made_to_share_a_place` and `a_scan_gives_up_on_keys_that_were_made_to_share_a_cursor`.

**Wrong guesses.** The process's [secret seed](colliding-names.md) cannot serve here. Places name rows on the disk, and a cursor must mean the same on every node.
A secret for each cluster could, but it would have to reach every maker of a row's name, and outlive moves and recoveries. That was not built.

**The cost.** No format changed. Whoever may write a hash can still crowd one place of it. A scan then gets an error at that cursor, and must go on from the next number, without those fields. They can still be read and deleted by name.
