# A recovery just after a split could empty the new shard

**Fixed.** Once a child's copy is whole, every later entry of its log leaves it whole. No release had the bug, which was found by reading.

**The cause.** A child that `recover` rebuilds may lack what the handover builds on. It then keeps its copy only if its last chunk left a state that the parent once had. Otherwise it dropped every key, however old, and the parent had deleted them at the cut.

| a last chunk that spoilt a whole copy | fix |
|---|---|
| Any but the last of a batch that changed over 128 KiB | After the last page, a batch is one chunk. The child gives a large chunk an entry of its own. |
| An empty one, sent while the parent had a write that was not yet committed, and so could not count the keys | An empty chunk keeps the count. |

Holding a batch's chunks in the child until the last had come was argued. A batch of more than a window of chunks would never be acknowledged. Keeping a torn copy was argued too, but a hash's head could then disagree with its fields.

The tests begin `a_childs_survivor_keeps_its_copy`, and end the child's log after each entry in turn. The mutants are `split_batch_is_one_chunk` and `split_empty_chunk`.
