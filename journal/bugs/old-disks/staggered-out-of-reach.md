# Later disks serve while the earlier ones are out of reach

This bug is open: a node cannot tell silent nodes with earlier snapshots from nodes that a power cut has destroyed, and in the second case it must serve.

**Who found it.** It was argued in the design, and an independent model's review listed it.

**How it shows.** Six of nine nodes start from snapshots that hold their part of a transaction. The other three, whose snapshots lack theirs, are cut off or not yet started. The six serve their part, until most of the three have answered them.

**Why they cannot wait.** In a second run nothing is restored. The power fails at the moment of the later snapshots, and the three never return. The six have the same disks and hear the same silence, and the fourth promise requires their shards to serve.

**The attempt.** Commit bcb0d71d made a node refuse until most nodes of every group had answered. That ended the bug, but one dead shard then stopped all others after a power cut, and `recover` was refused too. It was reverted.

**What was gained.** The half second now runs from the last new answer, so a large cluster that is slow to connect does not serve meanwhile. A node also asks a newcomer before it answers it.

**What could still be done.** The proof does not cover the moments after the sides meet, in which one read may see both. To close those, each reply would have to name the groups that its node still doubts.

**The tests.** `later_disks_serve_nothing_while_the_earlier_ones_are_out_of_reach` is expected to fail. `after_a_power_cut_a_shard_whose_nodes_never_return_stops_no_other` is the second run.
