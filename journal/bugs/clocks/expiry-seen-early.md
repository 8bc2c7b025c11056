# A read saw an expiry, and missed the writes before it

A read found a key expired, but missed writes that were made while that key was there.

**Who found it.** An independent model's test of expiry under load, with no faults. `b6749427` has it too.

**How it showed.** Bids were `TXN IF open EXISTS ADD bids 1`, and `open` expired. A block that read both keys saw the auction closed with 41 bids, and the final count was 45. No serial order gives that.

**The cause.** A read that has seen half of some keys that expire together [reads its snapshot again](../../decisions/whole-keyspace.md#keys-that-expire-together), together with the later deletions. That leaves out the commits between the snapshot and those deletions.
One key was enough. If it expired between a read's snapshot and its second pass, the shard reported it both as found and as expired, so the read took itself for torn.

**The first fix** had two parts. A shard [reports](../../../core/shard/src/mvcc/census.rs) only the expiries that the snapshot includes. And a [narrow read](../../../core/coordinator/src/tasks/read.rs) that really is torn waits for the deletions as before, and then starts again.

| auctions out of 200 that were seen closed without their last bid | before | first part | both |
|---|--:|--:|--:|
| The read names one key that expires. | 16 | 0 | 0 |
| It also names another with the same time. | 117 | 19 | 0 |

**The tests** are `a_second_pass_does_not_see_an_expiry_that_follows_a_write_which_it_misses` and `a_read_that_falls_between_two_expiries_sees_the_writes_before_both`. The simulator had not noticed either case.

**The cost.** A torn read takes one or two more passes. One that is torn every time, because its keys live for only a few milliseconds, is refused when its time is up.

## Counts, pins and wide reads

Those can meet a new expiry in every pass, so always starting again would starve them, and they kept the bug at first. A transaction that writes never had it, because a torn attempt is refused. Nor had a backup, although this entry used to say so: its pins take in no later deletion.

To take in a later expiry is to move it back to the snapshot's timestamp. That is sound just if nothing has seen the key in between, which is rare, since only a request that came before the key's time can.

| option | verdict |
|---|---|
| Stop all expiry on every shard while the snapshot chooses its timestamp. | Not built. It needs a further round, and a client that counts in a loop would hold up every request for an overdue key. |
| **Each shard knows how late it has shown the keys of each time, and a snapshot that would move an expiry past that starts again.** | **Chosen.** It needs no message, and replaces the rule for narrow reads. |

Reads, writes and the commits of intents are all [sightings](../../../core/shard/src/mvcc/census.rs), and a new leader supposes that everything has been seen. An expiry that has been moved stays moved, or a later snapshot could still find the key.
Each of these rules has a mutant, which a test in `whole_keyspace.rs` catches. The simulator now checks that no commit between a snapshot and an expiry that it includes has used the key.

**What went wrong.** The first version starved counts. Three nodes and their clients shared four busy cores, 3,000 hot keys lived for 50 to 300 ms each, and eight clients counted in a loop.

| build | counts a second | refused |
|---|--:|--:|
| with the bug | 67 to 125 | 0 |
| every pass is a sighting | 21 to 39 | up to 2% |
| a count among expiries is taken to be torn, and so is no sighting | 61 and 71 | up to 2% |
| and a count reports only the expiries that its timestamp includes | 141 and 207 | 0 |

The last step was the cause. A count had reported the latest expiry up to the moment at which it was served, which could be 200 ms after its timestamp.

**What is left.** Under that load a pin is often lost and made again, and each try waits about 200 ms for the engine. With three clients pinning, between none and 40% of their pins were refused in a run with the bug, and between none and 14% without it. Those runs were too noisy to say which is worse. A pin that is lost is now found out before its second wait.
