# One old disk in a power cut stops its shards

This bug is open, and is the cost of [heeding lost writes](../../decisions/lost-writes.md): from four nodes up, such shards wait for an operator.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/one_old_disk_of_four.py`, most shards were down after 25 seconds, though each had two current disks. `f4bd482c` serves.

**The cause.** Where there are bystanders, the old disk believes only current witnesses and is none itself. The other two have rebooted, so they wait for it.

**Why no design ends the wait safely.** A shard is on A, B and C, and D is the fourth node. B's volume is snapshotted, and all four then hear of further writes.

1. All four lose power. B comes back on its snapshot.
2. A and D lose power. C's volume is snapshotted. B and C acknowledge a write, as a majority must, and lose power. Both come back on their snapshots.

Every disk and message is then the same in both runs, so it does not help to hear from every node. Whatever serves in the first run lets C's old disk vote in the second, and reads miss the write.
Three nodes serve in both, as `f4bd482c` did at any size. Four wait in both, since a wait is the lesser harm. `tallyport trust-disk` on A and C ends it.

**What was tried.** The mutant `bystanders_ignored` gives four nodes the rule of three, and the old disks of the second run then serve.

**The tests** are the script, which is expected to fail, and `among_four_nodes_one_loss_that_was_heard_stops_the_pair_after_a_power_cut_too`, which is the second run.
