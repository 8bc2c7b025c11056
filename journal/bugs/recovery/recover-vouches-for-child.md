# `recover` called a write applied that a split's child had lost

**Fixed.** A parent's write is listed as `perhaps applied before a split` if one of its keys now belongs to a rebuilt shard that lacks the handover, or has no survivor. The transaction is then in doubt. No release had the bug.

**How it was found.** Disaster 13000122 failed on `b0d99276`, because a key that was listed as applied was absent.

**The cause.** Shard 0 committed the write at 5.49 seconds, and gave its key to shard 6 at 5.69. The only survivor of shard 6 had fallen behind at 5.32. It kept its copy, which was whole but older than the write. The listing said that shard 6 might lose everything. But it also showed the write as applied on shard 0, whose log had it, so an operator would not have made it again.

| option | verdict |
|---|---|
| Doubt every write in the log of such a parent | Argued. It would also doubt the keys that the parent has kept. |
| Work out whether the child's copy has the write | Argued. A summary does not say how far the copy came, and the parent may still be able to finish it. |
| **Doubt a part if such a child owns one of its keys** | Chosen. The state existed already, so no format changed. |

**The cost.** A write that the child does have is doubted too, and so are the other writes of the same part.

The test is `a_write_is_not_called_applied_if_a_split_gave_its_key_to_a_child_that_may_lack_it`, and the mutant is `recover_vouches_for_child`. The simulator's check did not change.
