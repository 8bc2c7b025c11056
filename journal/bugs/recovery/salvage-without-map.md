# One flipped bit made a salvage refuse intact data

A quiet node had a single copy of its own record, without which `tallyport salvage` gave up, so the log now always holds spare copies.

**How it showed.** In `tools/defects/salvage_without_map.py`, a lone node runs until its log is recycled, and one bit flips in the file to which its oldest records were copied. The salvage said that "the log has no copy of the shard map left".

**The cause.** The node's record, which has its shard map, was written only when it changed. If an older version did survive, the salvage used that, though it might not list all the node's replicas.

**The fix.** The log's writer repeats the record under a second key: in the write after each save, in the first write after a start, and in each trim period. The log keeps four periods or more, and a salvage takes the newest copy that it can read.

**The tests.** `the_newest_record_of_the_node_survives_damage_to_the_write_that_saved_it` and `so_it_does_the_loss_of_every_early_file`, in [`salvage.rs`](../../../shell/storage/tests/disk/salvage.rs).

**Wrong guesses.** The engine has the map's rows, and rebuilding the record from those looked simplest. But only three nodes hold the map's group, and the rows lack the node's own part of the record.

**What it cost.** Each saved map is written twice, and once more for each eighth of the log's budget. There is no further sync. If every copy is lost, the salvage still refuses, and changes nothing.
